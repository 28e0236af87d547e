#include "ensemble/observer/unit_fence.h"

#include <algorithm>
#include <utility>

namespace metacomm {

UnitFence::LastToken UnitFence::ReadLastToken(const std::string& path) {
  LastToken last;
  for (uint32_t index = 0;; ++index) {
    if (const std::optional<FenceToken> token = store_.ReadToken({path, unit_id_, index})) {
      last = {index + 1, token};
    } else if (index > 0) {
      return last;
    }
  }
}

// True only if the master can no longer save the result of the token's execution.
bool UnitFence::MayReplace(const FenceToken& token) const {
  if (IsOfThisExecution(token)) return true;
  if (token.state != FenceToken::State::kReleased &&
      GetFenceTakeoverCount(token.epoch) > GetFenceTakeoverCount(token_.epoch))
    return false;
  // A copy of the output directory may have had later generations.
  if (token.generation > std::max(token_.generation, overridden_generation_)) return false;
  return token.state == FenceToken::State::kReleased || token.generation < token_.generation ||
         token.epoch < token_.epoch;
}

void UnitFence::GrantEpoch(uint32_t epoch) {
  if (epoch <= token_.epoch) return;
  token_.epoch = epoch;
  if (blocker_) overridden_generation_ = blocker_->generation;
}

bool UnitFence::IsOutrankedIn(const std::string& path, const Directory& directory) {
  if (directory.own_index) {
    for (uint32_t index = *directory.own_index + 1;; ++index) {
      const std::optional<FenceToken> token = store_.ReadToken({path, unit_id_, index});
      if (!token || !IsOfThisExecution(*token)) return token.has_value();
    }
  }
  if (!directory.has_access || directory.is_unusable) return false;
  const std::optional<FenceToken> token = ReadLastToken(path).token;
  return token && !MayReplace(*token);
}

bool UnitFence::IsOutranked() {
  is_outranked_ = is_outranked_ || std::ranges::any_of(directories_, [&](const auto& entry) {
                    return IsOutrankedIn(entry.first, entry.second);
                  });
  return is_outranked_;
}

bool UnitFence::TakeToken(const std::string& path, Directory& directory, FileAccess access) {
  while (!directory.own_index && !directory.is_unusable) {
    const auto [index, last] = ReadLastToken(path);
    if (last && !MayReplace(*last)) {
      blocker_ = last;
      return false;
    }
    if (access == FileAccess::kExtend && (!last || last->state == FenceToken::State::kReleased)) break;
    // The master still expects the epoch of an execution that has failed.
    if (last && last->generation == token_.generation &&
        GetFenceTakeoverCount(last->epoch) == GetFenceTakeoverCount(token_.epoch))
      token_.epoch = std::max(token_.epoch, last->epoch);
    // Otherwise a dead host's token would block every execution that is ended within kFenceTimeout.
    directory.wait_duration = last && last->state != FenceToken::State::kRunning ? last->wait_duration : 0s;
    const FenceStore::Creation creation = store_.CreateToken({path, unit_id_, index}, token_);
    if (creation == FenceStore::Creation::kCreated) directory.own_index = index;
    directory.is_unusable = creation == FenceStore::Creation::kFailed;
  }
  return true;
}

bool UnitFence::HaveEarlierExecutionsEnded(const std::string& path, Directory& directory, TimePoint now) {
  if (!directory.wait_deadline) directory.wait_deadline = now + kFenceTimeout - directory.wait_duration;
  directory.wait_duration = kFenceTimeout - std::max(*directory.wait_deadline - now, Duration());
  const uint32_t own_index = directory.own_index.value_or(0);
  bool is_predecessor = true;
  for (uint32_t index = own_index; index-- > 0;) {
    const std::optional<FenceToken> token = store_.ReadToken({path, unit_id_, index});
    if (!token || IsOfThisExecution(*token)) continue;
    if (token->state == FenceToken::State::kRunning && now < *directory.wait_deadline) return false;
    // That execution has got a higher epoch for another file system, and has finished meanwhile.
    if (std::exchange(is_predecessor, false) && token->state == FenceToken::State::kFinished &&
        !MayReplace(*token)) {
      store_.ReplaceToken({path, unit_id_, own_index}, *token);
      directory = {.has_access = directory.has_access};
      return false;
    }
  }
  directory.wait_deadline = TimePoint::min();
  return true;
}

bool UnitFence::AdmitAccess(const std::string& path, FileAccess access, TimePoint now) {
  Directory& directory = directories_[path];
  blocker_.reset();
  if (is_outranked_ || !TakeToken(path, directory, access)) return false;
  if (directory.own_index) {
    if (directory.wait_deadline != TimePoint::min() && !HaveEarlierExecutionsEnded(path, directory, now))
      return false;
    is_outranked_ = IsOutrankedIn(path, directory);
  }
  directory.has_access = true;
  return !is_outranked_;
}

void UnitFence::StoreEnding(const std::string& path, const Directory& directory) {
  FenceToken token = token_;
  token.wait_duration = directory.wait_duration;
  if (directory.own_index) store_.ReplaceToken({path, unit_id_, *directory.own_index}, token);
}

std::optional<uint32_t> UnitFence::Finish(bool has_side_effects) {
  // A write through a duplicated descriptor is seen only in the file's state at the end.
  for (auto& [path, directory] : directories_) {
    if (has_side_effects && !is_outranked_ && directory.has_access)
      is_outranked_ = !TakeToken(path, directory, FileAccess::kOverwrite);
  }
  if (IsOutranked() || !has_side_effects) {
    Release();
    return is_outranked_ ? std::nullopt : std::optional<uint32_t>(0);
  }
  token_.state = FenceToken::State::kFinished;
  for (const auto& [path, directory] : directories_) StoreEnding(path, directory);
  // Either this or the next token's execution sees the other.
  return IsOutranked() ? std::nullopt : std::optional(token_.epoch);
}

std::map<std::string, uint32_t> UnitFence::ListTokenIndices() const {
  std::map<std::string, uint32_t> indices;
  for (const auto& [path, directory] : directories_) {
    if (directory.own_index) indices[path] = *directory.own_index;
  }
  return indices;
}

bool HasTokenOfOtherSite(FenceStore& store, FenceKey key, uint16_t site) {
  for (;; ++key.index) {
    const std::optional<FenceToken> token = store.ReadToken(key);
    if (token ? token->site != site : key.index > 0) return token.has_value();
  }
}

void UnitFence::Release(bool keeps_tokens) {
  token_.state = FenceToken::State::kReleased;
  for (const auto& [path, directory] : directories_) {
    if (!keeps_tokens && directory.own_index == 0 &&
        token_.epoch == GetFirstFenceEpoch(GetFenceTakeoverCount(token_.epoch))) {
      store_.RemoveToken({path, unit_id_, 0});
    } else {
      StoreEnding(path, directory);
    }
  }
  directories_.clear();
}

}  // namespace metacomm
