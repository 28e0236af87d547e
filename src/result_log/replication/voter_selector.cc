#include "result_log/replication/voter_selector.h"

#include <algorithm>

namespace metacomm {

bool VoterSelector::NeedsReplacement(HolderIndex index) const {
  return streamer_.IsLost(index) || (index != own_index_ && options_.colocated_holders.contains(index) &&
                                     !streamer_.IsLost(kOriginHolder));
}

std::set<HolderIndex> VoterSelector::GetAbsentVoters(const HolderSet& holder_set) const {
  std::set<HolderIndex> absent_voters;
  const std::set<HolderIndex>& retired = options_.retired_holders;
  for (const auto& [index, follower] : followers_.entries()) {
    const bool is_first =
        index < kVoterCount + std::ranges::distance(retired.begin(), retired.lower_bound(index));
    // A log that has had no replicas, or does not name them, says nothing about the first ones.
    const bool is_voter = holder_set.HasIndex(index) || (holder_set.voters.size() <= 1 && is_first);
    if (is_voter && !follower.summary) absent_voters.insert(index);
  }
  return absent_voters;
}

// The operator accepts a loss for one start, and not for the restarts and takeovers that follow it.
bool VoterSelector::IsLossAccepted() const {
  return options_.accept_loss && own_index_ == kOriginHolder && store_.options().memory.token == 0 &&
         !is_ready_;
}

bool VoterSelector::HasHeardAllVoters(const HolderSet& holder_set) const {
  const std::set<HolderIndex> absent_voters = GetAbsentVoters(holder_set);
  return absent_voters.empty() || (IsLossAccepted() && followers_.GetPresentHolders().size() > 1 &&
                                   std::ranges::all_of(absent_voters, [this](HolderIndex index) {
                                     return followers_.IsSilent(index);
                                   }));
}

// Whether no later master had a quorum when the latest promise arrived.
bool VoterSelector::IsQuorumConfirmed() const {
  HolderTokens holders = followers_.GetPresentHolders();
  for (const auto& [index, follower] : followers_.entries()) {
    if (!followers_.HasConfirmed(index)) holders.erase(index);
  }
  return store_.state().holder_set.IsQuorum(holders);
}

// An empty disk proves nothing. If the voters that have one are a majority, they may have saved records, or
// made spares the voters, without a trace on the other disks.
bool VoterSelector::MayBeOutvotedByEmptyDisks(const HolderSet& holder_set) const {
  const bool is_never_committed = std::ranges::all_of(
      followers_.GetSummaries(), [](const LogSummary& summary) { return summary.commit.position == 0; });
  if (is_never_committed) return !has_latest_marker_ && !followers_.HaveAllAnswered(false);
  // Damage at the start of the only log hides which holders vote.
  if (holder_set.voters.empty() && !store_.GetHistory().Contains(store_.commit_point()))
    return !followers_.HaveAllAnswered(false);
  const auto has_empty_majority = [&](const HolderTokens& voters) {
    const size_t empty_count = std::ranges::count_if(voters, [&](const auto& voter) {
      if (voter.first == own_index_) return IsUnproven();
      if (followers_.IsRetired(voter.first))
        return !followers_.entries().empty();  // Without replicas, the launcher decides.
      const std::optional<LogSummary>& summary = followers_.entries().at(voter.first).summary;
      return summary && summary->IsEmpty();
    });
    return empty_count > voters.size() / 2;
  };
  if (!has_empty_majority(holder_set.voters) &&
      (holder_set.needs_all_previous_voters || !has_empty_majority(holder_set.previous_voters))) {
    return false;
  }
  // Only then can no other master have run since this disk's.
  const bool is_latest = !IsUnproven() && (is_ready_ || has_latest_marker_ || !options_.has_takeover ||
                                           had_ended_ || store_.state().steering.end);
  return !is_latest || !followers_.HaveAllAnswered(false);
}

// Without a quorum of tokens, only the disks of all voters together show the latest commit: one of them may
// be old. The answers to one probe show that no later master has run between their promises.
bool VoterSelector::MayRestartVoting(const HolderSet& holder_set) const {
  const bool needs_spares =
      !has_latest_marker_ || std::ranges::any_of(holder_set.voters, [this](const auto& voter) {
        return followers_.IsRetired(voter.first);
      });
  if (!HasHeardAllVoters(holder_set) || (needs_spares && !followers_.HaveAllAnswered(true))) return false;
  if (MayBeOutvotedByEmptyDisks(holder_set) && !(IsLossAccepted() && followers_.HaveAllAnswered(true)))
    return false;
  return std::ranges::all_of(followers_.entries(), [&](const auto& entry) {
    const auto& [index, follower] = entry;
    return !follower.summary || followers_.HasConfirmed(index) ||
           (followers_.IsSilent(index) && !holder_set.HasIndex(index));
  });
}

// Replaces all voters. Those whose tokens were valid must store the change before anything is committed,
// because they could otherwise form a quorum with another origin. So must the empty ones, which would
// otherwise look as if they had lost their disks.
void VoterSelector::RestartVoting() {
  const HolderSet& current = store_.state().holder_set;
  const HolderTokens present_holders = followers_.GetPresentHolders();
  HolderSet next{.voters = {{own_index_, store_.token()}}, .needs_all_previous_voters = true};
  for (const auto& [index, token] : present_holders) {
    if (current.HasVoter(index, token)) next.previous_voters[index] = token;
    if (current.voters.contains(index) && next.voters.size() < kVoterCount) next.voters[index] = token;
  }
  for (const auto& [index, token] : present_holders) {
    if (next.voters.size() < kVoterCount) next.voters[index] = token;
  }
  for (const auto& [index, token] : next.voters) {
    if (index != own_index_ && followers_.entries().at(index).summary.value().IsEmpty())
      next.previous_voters[index] = token;
  }
  AppendHolderSet(next);
}

void VoterSelector::UpdateVoters() {
  const HolderSet& current = store_.state().holder_set;
  if (!current.IsQuorum(followers_.GetPresentHolders())) {
    if (MayRestartVoting(current)) RestartVoting();
    return;
  }
  const CommitPoint& commit = store_.commit_point();
  if (commit.epoch != followers_.epoch() || commit.position < holder_set_end_position_) return;
  if (!current.previous_voters.empty()) return AppendHolderSet({.voters = current.voters});
  const HolderSet next{SelectVoters(), current.voters};
  if (next.voters != current.voters && next.IsQuorum(followers_.GetPresentHolders())) AppendHolderSet(next);
}

HolderTokens VoterSelector::SelectVoters() const {
  HolderTokens voters = store_.state().holder_set.voters;
  for (const auto& [index, token] : followers_.GetPresentHolders()) {
    const bool is_own = index == own_index_;
    if (!is_own) {
      const uint64_t acknowledged_position = streamer_.GetAcknowledgedPosition(index);
      if (acknowledged_position == 0 || streamer_.IsLost(index) ||
          acknowledged_position + options_.window_size < store_.commit_point().position) {
        continue;
      }
    }
    if (!voters.contains(index) && voters.size() >= kVoterCount) {
      auto replaced =
          std::ranges::find_if(voters, [&](const auto& voter) { return streamer_.IsLost(voter.first); });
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

void VoterSelector::AppendHolderSet(const HolderSet& holder_set) {
  store_.Append(RecordType::kHolderSet, Serialize(holder_set));
  store_.Flush();
  holder_set_end_position_ = store_.state().end_position;
  on_progress_();
}

// Every copy is kept current. A spare gets one only while fewer than kVoterCount are in use.
bool VoterSelector::NeedsCopy(HolderIndex index) const {
  const HolderSet& holder_set = store_.state().holder_set;
  const LogSummary& summary = followers_.entries().at(index).summary.value();
  if (!summary.IsEmpty() || holder_set.HasVoter(index, summary.token)) return true;
  // A replaced master would make an empty disk look like a witness of its outdated log.
  if (!IsQuorumConfirmed()) return false;
  if (index < kVoterCount || holder_set.HasIndex(index)) return true;
  const size_t follower_copy_count = std::ranges::count_if(followers_.entries(), [&](const auto& entry) {
    return (streamer_.IsStarted(entry.first) || holder_set.voters.contains(entry.first)) &&
           !NeedsReplacement(entry.first);
  });
  return 1 + follower_copy_count < kVoterCount;
}

}  // namespace metacomm
