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
        options_.sites.HasVotePerSite()
            ? options_.sites.IsFirstOfSite(index) && !IsLocal(index)
            : IsLocal(index) &&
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

// Only a new run does. A resume cannot tell whether this disk was rolled back to before a launch that only
// the silent site has seen.
bool VoterSelector::MayStartWithoutSite(const HolderSet& holder_set) const {
  if (!options_.sites.HasVotePerSite() || own_index_ != kOriginHolder || is_ready_ || !has_latest_marker_ ||
      !holder_set.voters.empty())
    return false;
  const std::set<HolderIndex> absent_voters = GetAbsentVoters(holder_set);
  if (absent_voters.size() != 1 || !followers_.IsSilent(*absent_voters.begin())) return false;
  return std::ranges::any_of(followers_.entries(), [&](const auto& entry) {
    const auto& [index, follower] = entry;
    return !IsLocal(index) && follower.summary;
  });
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
  if (options_.sites.HasVotePerSite() && options_.sites.CountSites(followers_.GetPresentHolders()) < 2)
    return false;
  if (!HasHeardAllVoters(holder_set) && !MayStartWithoutSite(holder_set)) return false;
  if (needs_spares && !followers_.HaveAllAnswered(true)) return false;
  if (MayBeOutvotedByEmptyDisks(holder_set) && !(IsLossAccepted() && followers_.HaveAllAnswered(true)))
    return false;
  return std::ranges::all_of(followers_.entries(), [&](const auto& entry) {
    const auto& [index, follower] = entry;
    return !follower.summary || followers_.HasConfirmed(index) ||
           (followers_.IsSilent(index) && !holder_set.HasIndex(index));
  });
}

bool VoterSelector::MayAddVoter(const HolderTokens& voters, HolderIndex index) const {
  if (voters.size() >= kVoterCount) return false;
  if (!options_.sites.HasVotePerSite()) return IsLocal(index);
  return std::ranges::none_of(
      voters, [&](const auto& voter) { return options_.sites.AreAtSameSite(voter.first, index); });
}

// The holders of this site are awaited, since any of them may have the longest copy.
bool VoterSelector::MayBeginLineage(const HolderSet& holder_set) const {
  const auto is_remote = [this](const auto& voter) { return !IsLocal(voter.first); };
  return options_.takes_over && options_.sites.HasFollowingSite() && !holder_set.voters.empty() &&
         (std::ranges::any_of(holder_set.voters, is_remote) ||
          std::ranges::any_of(holder_set.previous_voters, is_remote)) &&
         followers_.HaveAllAnswered(true);
}

void VoterSelector::BeginLineage() {
  store_.Append(RecordType::kLineage, Serialize(store_.state().takeover_count + 1));
  AppendHolderSet({.voters = {{own_index_, store_.token()}}});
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
    if (current.voters.contains(index) && MayAddVoter(next.voters, index)) next.voters[index] = token;
  }
  for (const auto& [index, token] : present_holders) {
    if (MayAddVoter(next.voters, index)) next.voters[index] = token;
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
  const HolderSet next{options_.sites.HasVotePerSite() ? SelectSiteVoters() : SelectVoters(), current.voters};
  if (next.voters != current.voters && next.IsQuorum(followers_.GetPresentHolders())) AppendHolderSet(next);
}

bool VoterSelector::IsCaughtUp(HolderIndex index) const {
  const uint64_t position = streamer_.GetAcknowledgedPosition(index);
  return index == own_index_ || (position != 0 && !streamer_.IsLost(index) &&
                                 position + options_.window_size >= store_.commit_point().position);
}

// A vote stays at its site. It moves to the master's holder, to the origin, or away from a lost holder.
HolderTokens VoterSelector::SelectSiteVoters() const {
  HolderTokens voters = store_.state().holder_set.voters;
  std::erase_if(voters, [this](const auto& voter) { return followers_.IsRetired(voter.first); });
  for (const auto& [index, token] : followers_.GetPresentHolders()) {
    if (!IsCaughtUp(index)) continue;
    const bool is_preferred = index == own_index_ || (index == kOriginHolder && !IsLocal(index));
    std::erase_if(voters, [&](const auto& voter) {
      return options_.sites.AreAtSameSite(voter.first, index) &&
             (is_preferred || voter.first == index || streamer_.IsLost(voter.first));
    });
    if (MayAddVoter(voters, index)) voters[index] = token;
  }
  return options_.sites.CountSites(voters) >= 2 ? voters : store_.state().holder_set.voters;
}

HolderTokens VoterSelector::SelectVoters() const {
  HolderTokens voters = store_.state().holder_set.voters;
  if (options_.sites.HasFollowingSite())
    std::erase_if(voters, [this](const auto& voter) { return !IsLocal(voter.first); });
  for (const auto& [index, token] : followers_.GetPresentHolders()) {
    const bool is_own = index == own_index_;
    if (!IsCaughtUp(index) || !IsLocal(index)) continue;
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

bool VoterSelector::IsRedundant(HolderIndex index) const {
  const HolderSet& holder_set = store_.state().holder_set;
  if (IsLocal(index) || index == kOriginHolder || holder_set.HasIndex(index)) return false;
  return std::ranges::any_of(followers_.entries(), [&](const auto& entry) {
    const auto& [other, follower] = entry;
    if (other == index || !options_.sites.AreAtSameSite(other, index) || streamer_.IsLost(other))
      return false;
    // A site without a vote keeps its first holder current.
    return holder_set.voters.contains(other) || (other < index && !options_.sites.HasVotePerSite()) ||
           (other < index && follower.summary);
  });
}

// Every copy is kept current. A spare gets one only while fewer than kVoterCount are in use. With a vote per
// site, the master's site has one copy more than its vote, so that the loss of a host moves no site.
bool VoterSelector::NeedsCopy(HolderIndex index) const {
  if (IsRedundant(index)) return false;
  const HolderSet& holder_set = store_.state().holder_set;
  const LogSummary& summary = followers_.entries().at(index).summary.value();
  if (!summary.IsEmpty() || holder_set.HasVoter(index, summary.token)) return true;
  // A replaced master would make an empty disk look like a witness of its outdated log.
  if (!IsQuorumConfirmed()) return false;
  if (index < (options_.sites.HasVotePerSite() ? 1 : kVoterCount) || holder_set.HasIndex(index) ||
      !IsLocal(index))
    return true;
  const size_t follower_copy_count = std::ranges::count_if(followers_.entries(), [&](const auto& entry) {
    return (streamer_.IsStarted(entry.first) || holder_set.voters.contains(entry.first)) &&
           !NeedsReplacement(entry.first) && IsLocal(entry.first);
  });
  return 1 + follower_copy_count < (options_.sites.HasVotePerSite() ? 2 : kVoterCount);
}

}  // namespace metacomm
