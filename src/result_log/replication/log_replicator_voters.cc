// Which holders vote, and how a master changes that (docs/internals/replication.md).
#include <algorithm>

#include "result_log/replication/log_replicator.h"

namespace metacomm {

bool LogReplicator::IsSilent(HolderIndex index) const {
  if (index == own_index_) return false;
  const auto follower = followers_.find(index);
  return follower == followers_.end() ||
         clock_.GetTime() - follower->second.heard_time >= options_.holder_timeout;
}

bool LogReplicator::IsCurrentOrSilent(HolderIndex index) const {
  if (index == own_index_ || IsSilent(index)) return true;
  return followers_.at(index).acknowledged_position >= store_.commit_point().position;
}

HolderTokens LogReplicator::GetPresentHolders() const {
  HolderTokens holders = {{own_index_, store_.token()}};
  for (const auto& [index, follower] : followers_) {
    if (follower.summary) holders[index] = follower.summary->token;
  }
  return holders;
}

std::set<HolderIndex> LogReplicator::GetAbsentVoters(const HolderSet& holder_set) const {
  std::set<HolderIndex> absent_voters;
  for (const auto& [index, follower] : followers_) {
    // A log that has had no replicas, or does not name them, says nothing about the first ones.
    const bool is_voter =
        holder_set.HasIndex(index) || (holder_set.voters.size() <= 1 && index < kVoterCount);
    if (is_voter && !follower.summary) absent_voters.insert(index);
  }
  return absent_voters;
}

bool LogReplicator::HasHeardAllVoters(const HolderSet& holder_set) const {
  const std::set<HolderIndex> absent_voters = GetAbsentVoters(holder_set);
  // The operator accepts a loss for one start, and not for the restarts and takeovers that follow it.
  const bool is_first_start = own_index_ == kOriginHolder && store_.options().memory.token == 0 && !is_ready_;
  return absent_voters.empty() ||
         (options_.accept_loss && is_first_start && GetPresentHolders().size() > 1 &&
          std::ranges::all_of(absent_voters, [this](HolderIndex index) { return IsSilent(index); }));
}

// Without a quorum of tokens, only the disks of all voters together show the latest commit: one of them may
// be old. The answers to one probe show that no later master has run between their promises.
bool LogReplicator::MayRestartVoting(const HolderSet& holder_set) const {
  return HasHeardAllVoters(holder_set) && std::ranges::all_of(followers_, [&](const auto& entry) {
           const auto& [index, follower] = entry;
           return !follower.summary || follower.answered_probe >= confirming_probe_ ||
                  (IsSilent(index) && !holder_set.HasIndex(index));
         });
}

// Replaces all voters. Those whose tokens were valid must store the change before anything is committed,
// because they could otherwise form a quorum with another origin.
void LogReplicator::RestartVoting() {
  const HolderSet& current = store_.state().holder_set;
  const HolderTokens present_holders = GetPresentHolders();
  HolderSet next{.voters = {{own_index_, store_.token()}}, .needs_all_previous_voters = true};
  for (const auto& [index, token] : present_holders) {
    if (current.HasVoter(index, token)) next.previous_voters[index] = token;
    if (current.voters.contains(index) && next.voters.size() < kVoterCount) next.voters[index] = token;
  }
  for (const auto& [index, token] : present_holders) {
    if (next.voters.size() < kVoterCount) next.voters[index] = token;
  }
  AppendHolderSet(next);
}

void LogReplicator::UpdateVoters() {
  const HolderSet& current = store_.state().holder_set;
  if (!current.IsQuorum(GetPresentHolders())) {
    if (MayRestartVoting(current)) RestartVoting();
    return;
  }
  const CommitPoint& commit = store_.commit_point();
  if (commit.epoch != epoch_ || commit.position < holder_set_end_position_) return;
  if (!current.previous_voters.empty()) return AppendHolderSet({.voters = current.voters});
  const HolderSet next{SelectVoters(), current.voters};
  if (next.voters != current.voters && next.IsQuorum(GetPresentHolders())) AppendHolderSet(next);
}

HolderTokens LogReplicator::SelectVoters() const {
  HolderTokens voters = store_.state().holder_set.voters;
  for (const auto& [index, token] : GetPresentHolders()) {
    if (voters.contains(index)) {
      voters[index] = token;
      continue;
    }
    const bool is_own = index == own_index_;
    if (!is_own) {
      const Follower& follower = followers_.at(index);
      if (!follower.is_started || IsSilent(index) ||
          follower.acknowledged_position + options_.window_size < store_.commit_point().position) {
        continue;
      }
    }
    if (voters.size() >= kVoterCount) {
      auto replaced = std::ranges::find_if(voters, [&](const auto& voter) { return IsSilent(voter.first); });
      if (replaced == voters.end() && !is_own) continue;
      if (replaced == voters.end()) replaced = std::prev(voters.end());
      voters.erase(replaced);
    }
    voters[index] = token;
  }
  return voters;
}

void LogReplicator::AppendHolderSet(const HolderSet& holder_set) {
  store_.Append(RecordType::kHolderSet, Serialize(holder_set));
  store_.Flush();
  holder_set_end_position_ = store_.state().end_position;
  on_progress_();
}

// Every copy is kept current. A spare gets one only while fewer than kVoterCount are in use.
bool LogReplicator::NeedsCopy(HolderIndex index) const {
  const HolderSet& holder_set = store_.state().holder_set;
  if (index < kVoterCount || holder_set.HasIndex(index) ||
      followers_.at(index).summary->history.end_position > 0)
    return true;
  return 1 + std::ranges::count_if(
                 followers_,
                 [&](const auto& entry) {
                   return (entry.second.is_started || holder_set.voters.contains(entry.first)) &&
                          !IsSilent(entry.first);
                 }) <
         kVoterCount;
}

std::set<HolderIndex> LogReplicator::GetAwaitedHolders() const {
  const HolderSet holder_set = is_recovered_ ? store_.state().holder_set : GetLatestHolderSet();
  HolderTokens holders = GetPresentHolders();
  std::set<HolderIndex> awaited_voters = GetAbsentVoters(holder_set);
  for (const auto& [index, token] : GetPresentHolders()) {
    if (!IsSilent(index) && !IsFollowerDiskFull(index)) continue;
    holders.erase(index);
    if (holder_set.HasVoter(index, token)) awaited_voters.insert(index);
  }
  if (is_recovered_ && holder_set.IsQuorum(holders) && !scrubber_.GetDamagePosition()) return {};
  return awaited_voters;
}

}  // namespace metacomm
