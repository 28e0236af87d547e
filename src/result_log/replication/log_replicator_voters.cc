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

bool LogReplicator::IsLost(HolderIndex index) const {
  if (index == own_index_) return false;
  if (IsSilent(index)) return true;
  const Follower& follower = followers_.at(index);
  return follower.is_started && clock_.GetTime() - follower.progress_time >= options_.holder_timeout;
}

bool LogReplicator::NeedsReplacement(HolderIndex index) const {
  return IsLost(index) ||
         (index != own_index_ && options_.colocated_holders.contains(index) && !IsLost(kOriginHolder));
}

bool LogReplicator::IsCurrentOrSilent(HolderIndex index) const {
  if (index == own_index_ || IsLost(index)) return true;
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
  const std::set<HolderIndex>& retired = options_.retired_holders;
  for (const auto& [index, follower] : followers_) {
    const bool is_first =
        index < kVoterCount + std::ranges::distance(retired.begin(), retired.lower_bound(index));
    // A log that has had no replicas, or does not name them, says nothing about the first ones.
    const bool is_voter = holder_set.HasIndex(index) || (holder_set.voters.size() <= 1 && is_first);
    if (is_voter && !follower.summary) absent_voters.insert(index);
  }
  return absent_voters;
}

// The operator accepts a loss for one start, and not for the restarts and takeovers that follow it.
bool LogReplicator::IsLossAccepted() const {
  return options_.accept_loss && own_index_ == kOriginHolder && store_.options().memory.token == 0 &&
         !is_ready_;
}

bool LogReplicator::HasHeardAllVoters(const HolderSet& holder_set) const {
  const std::set<HolderIndex> absent_voters = GetAbsentVoters(holder_set);
  return absent_voters.empty() ||
         (IsLossAccepted() && GetPresentHolders().size() > 1 &&
          std::ranges::all_of(absent_voters, [this](HolderIndex index) { return IsSilent(index); }));
}

bool LogReplicator::HaveAllAnswered(bool or_is_silent) const {
  return std::ranges::all_of(followers_, [&](const auto& entry) {
    return entry.second.summary || (or_is_silent && IsSilent(entry.first));
  });
}

// Whether no later master had a quorum when the latest promise arrived.
bool LogReplicator::IsQuorumConfirmed() const {
  HolderTokens holders = GetPresentHolders();
  for (const auto& [index, follower] : followers_) {
    if (follower.answered_probe < confirming_probe_) holders.erase(index);
  }
  return store_.state().holder_set.IsQuorum(holders);
}

// An empty disk proves nothing. If the voters that have one are a majority, they may have saved records, or
// made spares the voters, without a trace on the other disks.
bool LogReplicator::MayBeOutvotedByEmptyDisks(const HolderSet& holder_set) const {
  const bool is_never_committed = std::ranges::all_of(
      GetSummaries(), [](const LogSummary& summary) { return summary.commit.position == 0; });
  if (is_never_committed) return !has_latest_marker_ && !HaveAllAnswered(false);
  // Damage at the start of the only log hides which holders vote.
  if (holder_set.voters.empty() && !store_.GetHistory().Contains(store_.commit_point()))
    return !HaveAllAnswered(false);
  const auto has_empty_majority = [&](const HolderTokens& voters) {
    const size_t empty_count = std::ranges::count_if(voters, [&](const auto& voter) {
      if (voter.first == own_index_) return is_unproven_;
      if (IsRetired(voter.first)) return !followers_.empty();  // Without replicas, the launcher decides.
      const std::optional<LogSummary>& summary = followers_.at(voter.first).summary;
      return summary && summary->IsEmpty();
    });
    return empty_count > voters.size() / 2;
  };
  if (!has_empty_majority(holder_set.voters) &&
      (holder_set.needs_all_previous_voters || !has_empty_majority(holder_set.previous_voters))) {
    return false;
  }
  // Only then can no other master have run since this disk's.
  const bool is_latest = !is_unproven_ && (is_ready_ || has_latest_marker_ || !options_.has_takeover ||
                                           had_ended_ || store_.state().steering.end);
  return !is_latest || !HaveAllAnswered(false);
}

// Without a quorum of tokens, only the disks of all voters together show the latest commit: one of them may
// be old. The answers to one probe show that no later master has run between their promises.
bool LogReplicator::MayRestartVoting(const HolderSet& holder_set) const {
  const bool needs_spares =
      !has_latest_marker_ ||
      std::ranges::any_of(holder_set.voters, [this](const auto& voter) { return IsRetired(voter.first); });
  if (!HasHeardAllVoters(holder_set) || (needs_spares && !HaveAllAnswered(true))) return false;
  if (MayBeOutvotedByEmptyDisks(holder_set) && !(IsLossAccepted() && HaveAllAnswered(true))) return false;
  return std::ranges::all_of(followers_, [&](const auto& entry) {
    const auto& [index, follower] = entry;
    return !follower.summary || follower.answered_probe >= confirming_probe_ ||
           (IsSilent(index) && !holder_set.HasIndex(index));
  });
}

// Replaces all voters. Those whose tokens were valid must store the change before anything is committed,
// because they could otherwise form a quorum with another origin. So must the empty ones, which would
// otherwise look as if they had lost their disks.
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
  for (const auto& [index, token] : next.voters) {
    if (index != own_index_ && followers_.at(index).summary.value().IsEmpty())
      next.previous_voters[index] = token;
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
    const bool is_own = index == own_index_;
    if (!is_own) {
      const Follower& follower = followers_.at(index);
      if (follower.acknowledged_position == 0 || IsLost(index) ||
          follower.acknowledged_position + options_.window_size < store_.commit_point().position) {
        continue;
      }
    }
    if (!voters.contains(index) && voters.size() >= kVoterCount) {
      auto replaced = std::ranges::find_if(voters, [&](const auto& voter) { return IsLost(voter.first); });
      if (replaced == voters.end() && !NeedsReplacement(index))
        replaced =
            std::ranges::find_if(voters, [&](const auto& voter) { return NeedsReplacement(voter.first); });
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
  const LogSummary& summary = followers_.at(index).summary.value();
  if (!summary.IsEmpty() || holder_set.HasVoter(index, summary.token)) return true;
  // A replaced master would make an empty disk look like a witness of its outdated log.
  if (!IsQuorumConfirmed()) return false;
  if (index < kVoterCount || holder_set.HasIndex(index)) return true;
  return 1 + std::ranges::count_if(
                 followers_,
                 [&](const auto& entry) {
                   return (entry.second.is_started || holder_set.voters.contains(entry.first)) &&
                          !NeedsReplacement(entry.first);
                 }) <
         kVoterCount;
}

bool LogReplicator::NeedsRecovery() const {
  const HolderSet holder_set = is_recovered_ ? store_.state().holder_set : GetLatestHolderSet();
  return !holder_set.voters.empty() && !holder_set.IsQuorum(GetPresentHolders()) &&
         MayBeOutvotedByEmptyDisks(holder_set);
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
  if (!awaited_voters.empty() || holder_set.IsQuorum(holders)) return awaited_voters;
  for (const auto& [index, follower] : followers_) {
    if (!follower.summary) awaited_voters.insert(index);
  }
  return awaited_voters;
}

}  // namespace metacomm
