#include "launcher/takeover/leadership.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "base/quantity.h"

namespace metacomm {
namespace {

// Reports older than this describe nobody. The timeout includes it.
constexpr Duration kReportLifetime = 1s;
constexpr Duration kRemoteReportLifetime = 6 * Leadership::kRemoteReportInterval;
// A master hands over if its syncs take this long, and this many times as long as another holder's.
constexpr Duration kSlowSyncDuration = 1s;
constexpr int kSlowSyncFactor = 5;
// How long an origin waits for the reports of holders that neither answer nor refuse.
constexpr Duration kDiscoveryTimeout = 1s;
constexpr Duration kMaxElectionDelay = 200ms;
// The time of a master for its start, before the timeout begins. It doubles with each start that fails.
constexpr Duration kMinStartTimeout = 5s;
constexpr uint32_t kMaxDoublingCount = 16;
// How long a holder whose master has failed leaves the election to the others.
constexpr Duration kFailureDuration = 30s;
// A master that probably waits for a missing voter, as its successor would, is replaced after this many
// timeouts.
constexpr int kTimeoutCountWithoutQuorum = 20;

bool HasPreVoted(const HolderReport& holder) {
  return holder.has_timed_out && !holder.is_disk_full && holder.phase != HolderPhase::kStopping;
}

bool MayRunMaster(const HolderReport& holder) {
  return holder.phase == HolderPhase::kFollowing && !holder.is_disk_full && holder.ineligibility.empty();
}

}  // namespace

Leadership::Leadership(HolderReport identity, size_t holder_count, Duration timeout, TimePoint now,
                       SiteTakeoverRules site_rules)
    : own_(std::move(identity)),
      timeout_(timeout),
      site_rules_(std::move(site_rules)),
      clock_(3 * kReportInterval, now),
      random_(own_.start_time + own_.index),
      start_time_(now),
      master_time_(now),
      serving_time_(now) {
  own_.has_seen_master = site_rules_.previous_master_index.has_value();
  own_.last_master_index = site_rules_.previous_master_index.value_or(kOriginHolder);
  // The reports of other sites arrive only once the gateways run. A master that started before that would
  // displace theirs.
  const bool is_rejoining =
      site_rules_.previous_master_index && (sites().HasVotePerSite() || !IsAtMasterSite(own_.index));
  own_.phase =
      own_.index == kOriginHolder && !is_rejoining ? HolderPhase::kUndecided : HolderPhase::kFollowing;
  for (HolderIndex index = 0; index < holder_count; ++index)
    is_discovered_[index] =
        index == own_.index || (sites().HasSeveralSites() && !sites().AreAtSameSite(index, own_.index));
}

void Leadership::HandleReport(const HolderReport& report) {
  is_discovered_[report.index] = true;
  if (!IsSameSession(report) && report.session > own_.session && !outcome_) {
    AcceptNotice({{kExitInterrupted, "a later `metacomm run` of this job has taken over host " + own_.host},
                  UINT64_MAX,
                  0,
                  0,
                  UINT64_MAX});
  }
  if (report.index == own_.index || !IsSameSession(report)) return;
  const auto known = peers_.find(report.index);
  if (known != peers_.end() && known->second.report.start_time > report.start_time) return;
  peers_[report.index] = {report, clock_.GetTime()};
  own_.start_duration = std::max(own_.start_duration, report.start_duration);
  own_.needs_origin_site |= report.needs_origin_site;
  UpdateLastMaster(report.last_master_takeover_count, report.last_master_epoch, report.last_master_index);
  if (own_.notice && own_.phase != HolderPhase::kStopping && IsGivenUp(own_.notice->takeover_count))
    DiscardNotice();
  // A new origin resumes the run whose end a manually started replica still reports.
  const bool is_of_earlier_launch = own_.index == kOriginHolder &&
                                    (own_.session == 0 || report.session == 0) && !own_.has_seen_master &&
                                    report.phase != HolderPhase::kStopping;
  if (report.notice && !own_.notice && !is_of_earlier_launch && !IsGivenUp(report.notice->takeover_count))
    AcceptNotice(*report.notice);
}

bool Leadership::IsGivenUp(uint64_t takeover_count) const {
  return takeover_count < own_.last_master_takeover_count ||
         std::ranges::any_of(
             GetHolders(), [&](const auto& entry) { return takeover_count < entry.second->takeover_count; });
}

void Leadership::UpdateLastMaster(uint64_t takeover_count, uint64_t epoch, HolderIndex index) {
  if (std::pair(takeover_count, epoch) <= std::pair(own_.last_master_takeover_count, own_.last_master_epoch))
    return;
  own_.last_master_takeover_count = takeover_count;
  own_.last_master_epoch = epoch;
  own_.last_master_index = index;
}

void Leadership::DiscardNotice() {
  own_.notice.reset();
  own_.lacks_results = false;
  outcome_.reset();
}

void Leadership::AcceptNotice(const OutcomeNotice& notice) {
  own_.notice = notice;
  outcome_ = notice.outcome;
  own_.lacks_results =
      own_.index == kOriginHolder && notice.outcome.exit_status <= kExitFailure &&
      own_.GetLogEnd() < LogEnd(notice.takeover_count, notice.synced_epoch, notice.synced_position);
  if (own_.lacks_results) outcome_ = {kExitInterrupted, kMissingResultsMessage};
}

void Leadership::HandleTraffic(HolderIndex index, uint64_t start_time) {
  const auto peer = peers_.find(index);
  if (peer != peers_.end() && peer->second.report.start_time == start_time)
    peer->second.heard_time = clock_.GetTime();
}

void Leadership::HandleUnreachable(HolderIndex index, uint64_t start_time) {
  is_discovered_[index] = true;
  const auto peer = peers_.find(index);
  if (peer != peers_.end() && peer->second.report.start_time == start_time) peers_.erase(peer);
}

void Leadership::SetProcessState(const HolderMemory& memory, uint8_t commit_count, bool is_finished) {
  // The request of a master at another site may arrive before its agent's report.
  if (sites().HasSeveralSites() && !is_master_ && memory.promised_epoch > promised_epoch_)
    master_time_ = clock_.GetTime();
  promised_epoch_ = memory.promised_epoch;
  own_.epoch = std::max(promised_epoch_, elected_epoch_);
  const LogEnd previous_end = own_.GetLogEnd();
  if (memory.token != 0) own_.takeover_count = memory.takeover_count;
  own_.synced_epoch = memory.synced_epoch;
  own_.synced_position = memory.synced_position;
  if (own_.GetLogEnd() < previous_end) current_time_.reset();
  own_.voter_mask = memory.voter_mask;
  own_.is_voter = memory.is_voter;
  own_.is_disk_full = memory.is_disk_full;
  has_committed_ |= std::exchange(commit_count_, commit_count) != commit_count && commit_count != 0;
  is_finished_ = is_finished;
}

void Leadership::SetCommittedEnd(const RunEnd& end) {
  // Without a session, only a master that this agent has heard can have ended this launch.
  const bool is_of_this_launch = own_.session != 0 ? end.session == own_.session : served_epoch_ != 0;
  if (!is_of_this_launch || end.epoch < served_epoch_ || end.epoch <= void_end_epoch_ || outcome_) return;
  if (IsGivenUp(own_.takeover_count)) return;
  // The end is committed in an epoch of its own, which has no results.
  own_.notice = {{end.exit_status, end.message}, end.epoch, end.epoch, 0, own_.takeover_count};
  outcome_ = own_.notice->outcome;
}

bool Leadership::AwaitsOriginSite() const {
  return std::ranges::none_of(
      GetHolders(), [this](const auto& entry) { return sites().AreAtSameSite(entry.first, kOriginHolder); });
}

bool Leadership::MayBeHostFault(MasterExit exit) const {
  // Each holder has its own files, so the run is refused once no other holder is left to try.
  if (exit == MasterExit::kRefusal) {
    if (AwaitsOriginSite()) return true;
    return !own_.was_refused && std::ranges::any_of(peers_, [](const auto& peer) {
      return MayRunMaster(peer.second.report) && !peer.second.report.was_refused;
    });
  }
  // A replica's host may never be able to start a master, but the origin has done so.
  if (exit == MasterExit::kFailedStart && own_.index != kOriginHolder) return true;
  // The cause of an error may be an input that only this host lacks, so the others get one attempt.
  return exit != MasterExit::kOrdinary && failure_.empty();
}

bool Leadership::HandleMasterExit(MasterExit exit, MasterFault fault, const std::string& failure) {
  if (own_.phase == HolderPhase::kStopping) return false;
  const bool may_be_host_fault = was_elected_ && MayBeHostFault(exit);
  own_.was_refused |= exit == MasterExit::kRefusal;
  if (fault == MasterFault::kDiskError || (is_master_ && may_be_host_fault && fault == MasterFault::kNone)) {
    own_.ineligibility = failure_ = "the master " + failure;
    failure_expiry_ = clock_.GetTime() + kFailureDuration;
    LogMessage("on host " + own_.host + ", " + failure_ + "; another host may take over");
  } else if (fault != MasterFault::kFenced && is_master_) {
    return false;
  }
  Resign();
  return true;
}

void Leadership::AnnounceStop(const std::optional<JobOutcome>& outcome) {
  own_.phase = HolderPhase::kStopping;
  if (!outcome || outcome_) return;
  // Only the master's holder knows the end of the log that has every result.
  if (outcome->message == kMissingResultsMessage ||
      (outcome->exit_status <= kExitFailure && !is_master_ && own_.has_seen_master)) {
    outcome_ = own_.index == kOriginHolder ? JobOutcome{kExitInterrupted, kMissingResultsMessage} : *outcome;
  } else {
    AcceptNotice({*outcome, own_.epoch, own_.synced_epoch, own_.synced_position, own_.takeover_count});
  }
}

std::map<HolderIndex, const HolderReport*> Leadership::GetHolders() const {
  std::map<HolderIndex, const HolderReport*> holders = {{own_.index, &own_}};
  for (const auto& [index, peer] : peers_) holders[index] = &peer.report;
  return holders;
}

bool Leadership::IsLiveMaster(const HolderReport& holder) const {
  const auto has_later_promise = [&](const auto& entry) {
    return entry.second->phase == HolderPhase::kFollowing && entry.second->epoch > holder.epoch;
  };
  // A starting master raises its epoch above those of the followers, and adopts the log of a takeover.
  return holder.IsMaster() && holder.idle_time < timeout_ &&
         (holder.phase == HolderPhase::kStartingMaster ||
          (!IsGivenUp(holder.takeover_count) && std::ranges::none_of(GetHolders(), has_later_promise)));
}

const HolderReport* Leadership::FindMaster() const {
  const auto get_rank = [this](const HolderReport& holder) {
    const bool is_live = IsLiveMaster(holder);
    return std::tuple(is_live, is_live && holder.phase == HolderPhase::kServingMaster, holder.takeover_count,
                      holder.epoch);
  };
  const HolderReport* master = nullptr;
  for (const auto& [index, holder] : GetHolders()) {
    if (holder->IsMaster() && (master == nullptr || get_rank(*holder) > get_rank(*master))) master = holder;
  }
  return master;
}

bool Leadership::IsStopConfirmed() const {
  return own_.notice && std::ranges::any_of(peers_, [&](const auto& peer) {
           const HolderReport& report = peer.second.report;
           return report.is_voter && report.notice && report.epoch <= own_.epoch;
         });
}

bool Leadership::IsSuperseded() const {
  return own_.index == kOriginHolder && std::ranges::any_of(peers_, [&](const auto& peer) {
           return peer.second.report.latest_origin_start_time > own_.start_time;
         });
}

void Leadership::StartMaster(bool is_elected) {
  uint32_t failed_start_count = 0;
  for (const auto& [index, holder] : GetHolders()) {
    elected_epoch_ =
        std::max({elected_epoch_, holder->epoch + 1, holder->notice ? holder->notice->epoch + 1 : 0});
    failed_start_count += holder->failed_start_count;
  }
  own_.epoch = elected_epoch_;
  own_.phase = HolderPhase::kStartingMaster;
  own_.idle_time = 0s;
  own_.has_timed_out = false;
  master_time_ = progress_time_ = clock_.GetTime();
  start_timeout_ = std::max(kMinStartTimeout, 2 * own_.start_duration) *
                   (1U << std::min(failed_start_count, kMaxDoublingCount));
  has_committed_ = false;
  is_master_ = true;
  was_elected_ = is_elected;
}

void Leadership::Resign() {
  if (!std::exchange(is_master_, false)) return;
  // It is elected last, because its disk or its program may hang again.
  if (own_.phase == HolderPhase::kStartingMaster || own_.idle_time >= timeout_) ++own_.failed_start_count;
  own_.phase = HolderPhase::kFollowing;
  own_.epoch = promised_epoch_;
  elected_epoch_ = 0;
}

// A live master is one that commits. That covers a frozen process, a hung or full disk, and any cut.
void Leadership::UpdateOwnMaster() {
  const TimePoint time = clock_.GetTime();
  if (std::exchange(has_committed_, false) || is_finished_) {
    if (own_.phase == HolderPhase::kStartingMaster)
      own_.start_duration = std::max(own_.start_duration, time - progress_time_);
    own_.phase = HolderPhase::kServingMaster;
    progress_time_ = time;
  } else if (commit_count_ == 0 && own_.phase == HolderPhase::kServingMaster) {
    StartMaster(was_elected_);  // The agent restarts its process.
  }
  const bool is_starting = own_.phase == HolderPhase::kStartingMaster;
  own_.idle_time = std::max<Duration>(time - progress_time_ - (is_starting ? start_timeout_ : 0s), 0s);
}

void Leadership::FollowMasters() {
  for (const auto& [index, holder] : GetHolders()) {
    const TimePoint heard_time = holder == &own_ ? clock_.GetTime() : peers_.at(index).heard_time;
    if (holder->IsMaster()) master_time_ = std::max(master_time_, heard_time - holder->idle_time);
    if (holder->phase != HolderPhase::kServingMaster) continue;
    serving_time_ = std::max(serving_time_, heard_time - holder->idle_time);
    UpdateLastMaster(holder->takeover_count, holder->epoch, index);
  }
  const HolderReport* master = FindMaster();
  if (master == nullptr) return;
  if (own_.phase == HolderPhase::kUndecided) own_.phase = HolderPhase::kFollowing;
  if (master != &own_) Resign();
  if (!IsLiveMaster(*master)) return;
  if (own_.notice && master->epoch > own_.notice->epoch) {
    void_end_epoch_ = own_.notice->epoch;
    DiscardNotice();
    own_.has_seen_master = has_launch_ = false;
  }
  if (master->phase != HolderPhase::kServingMaster) return;
  own_.has_seen_master = true;
  if (master->idle_time < kReportLifetime) own_.failed_start_count = 0;
  served_epoch_ = std::max(served_epoch_, master->epoch);
  UpdateCurrency(*master);
}

Duration Leadership::GetReportLifetime(HolderIndex index) const {
  return sites().AreAtSameSite(index, own_.index) ? kReportLifetime : kRemoteReportLifetime;
}

bool Leadership::IsDrained(HolderIndex index) const {
  const std::optional<SiteIndex> site = sites().FindSite(index);
  return site && drained_sites_.contains(*site);
}

// Sites compute without a master, so a long wait costs less than a move at every short cut.
bool Leadership::MaySiteLead(const HolderReport& holder) const {
  if (IsAtMasterSite(holder.index)) return true;
  if (!holder.has_site_timed_out || own_.needs_origin_site) return false;
  if (sites().HasVotePerSite()) return true;
  // A following site still needs the pre-votes of the master's site, whose holders lack the master's files
  // after a reboot of them all.
  return sites().HasFollowingSite() && std::ranges::none_of(GetHolders(), [this](const auto& entry) {
           return IsAtMasterSite(entry.first) && entry.second->ineligibility.empty();
         });
}

const HolderReport* Leadership::FindSuccessor() const {
  const Duration slow_time = clock_.GetTime() - healthy_disk_time_;
  const auto is_better = [&](const HolderReport& holder) {
    if (!MayRunMaster(holder) || !holder.is_current || holder.was_refused) return false;
    // By then, the other holder has synced the same records.
    const bool is_faster =
        slow_time > 2 * own_.sync_duration && holder.sync_duration * kSlowSyncFactor <= own_.sync_duration;
    if (sites().AreAtSameSite(holder.index, own_.index)) return is_faster && !IsDrained(own_.index);
    return !own_.needs_origin_site && !IsDrained(holder.index) &&
           (IsDrained(own_.index) || (is_faster && slow_time >= site_rules_.timeout));
  };
  const auto get_rank = [this](const HolderReport& holder) {
    return std::tuple(sites().AreAtSameSite(holder.index, own_.index), holder.index == kOriginHolder,
                      -holder.sync_duration, holder.GetLogEnd());
  };
  const HolderReport* successor = nullptr;
  for (const auto& [index, peer] : peers_) {
    if (is_better(peer.report) && (successor == nullptr || get_rank(peer.report) > get_rank(*successor)))
      successor = &peer.report;
  }
  return successor;
}

// The master ends before its successor starts, and nobody waits for a timeout.
void Leadership::UpdateHandover() {
  const TimePoint time = clock_.GetTime();
  const bool is_serving = own_.phase == HolderPhase::kServingMaster && !is_finished_;
  if (!is_serving || own_.sync_duration < kSlowSyncDuration) healthy_disk_time_ = time;
  if (FindMaster() != nullptr || time - handover_time_ >= timeout_) own_.successor.reset();
  if (const HolderReport* successor = is_serving ? FindSuccessor() : nullptr) {
    LogMessage(fmt::format("host {} hands the master over to host {}, because {}", own_.host, successor->host,
                           IsDrained(own_.index)
                               ? "its site is drained"
                               : "its disk takes " + FormatDuration(own_.sync_duration) + " per sync"));
    own_.successor = successor->index;
    handover_time_ = time;
    return Resign();
  }
  for (const auto& [index, peer] : peers_) {
    if (peer.report.successor != own_.index || !MayRunMaster(own_) || FindMaster() != nullptr ||
        std::exchange(accepted_handover_epoch_, peer.report.epoch) == peer.report.epoch)
      continue;
    return StartMaster(true);
  }
}

void Leadership::UpdateCurrency(const HolderReport& master) {
  // The reports that have waited during a pause are outdated.
  if (clock_.GetTime() - resumption_time_ < kReportLifetime + 3 * kReportInterval) return;
  // A commit that is noticed at the end of a pause may be as old as the pause.
  if (clock_.GetTime() - master.idle_time <= resumption_time_) return;
  if (master.synced_position == 0) return;  // It has lost its log.
  // While it tries to commit the end in a new epoch, its heartbeats are no commits.
  if (&master == &own_ && own_.synced_epoch < promised_epoch_) return;
  // A master that has finished commits nothing, so only a follower can show that it has no successor.
  const auto is_follower = [](const auto& peer) {
    return peer.second.report.is_voter && !peer.second.report.has_timed_out && !peer.second.report.IsMaster();
  };
  if (&master == &own_ && is_finished_ && std::ranges::none_of(peers_, is_follower)) return;
  if (!target_log_end_) {
    target_log_end_ = master.GetLogEnd();
    target_time_ = clock_.GetTime() - master.idle_time;
  }
  if (own_.GetLogEnd() < *target_log_end_) return;
  current_time_ = target_time_;
  target_log_end_.reset();
}

// Whether the holders that have timed out are enough for a new master to commit.
bool Leadership::HasPreVoteQuorum() const {
  const auto holders = GetHolders();
  const auto has_pre_voted = [this](const HolderReport& holder) {
    if (sites().HasFollowingSite() && !IsAtMasterSite(holder.index)) return false;
    return HasPreVoted(holder) && (IsAtMasterSite(own_.index) || holder.has_site_timed_out);
  };
  size_t holder_count = 0, voter_count = 0;
  uint32_t mask = 0;
  const HolderReport* latest = &own_;
  for (const auto& [index, holder] : holders) {
    if (holder->GetLogEnd() > latest->GetLogEnd()) latest = holder;
    if (!has_pre_voted(*holder)) continue;
    ++holder_count;
    voter_count += holder->is_voter ? 1 : 0;
    mask |= 1U << index;
  }
  // Without a vote per site, the master's site may have a single holder.
  if (sites().HasFollowingSite() && latest->voter_mask != 0 && (latest->voter_mask & ~mask) == 0) return true;
  if (holder_count <= kVoterCount / 2) return false;
  if (voter_count > kVoterCount / 2 || (latest->voter_mask & ~mask) == 0) return true;
  // Only a master can tell, because a holder's own log may lack the record that makes it a voter. Spares
  // alone do not elect one, and no holder that hears another master does.
  HolderTokens copies;
  for (const auto& [index, holder] : holders) {
    if (has_pre_voted(*holder) && holder->synced_position > 0) copies[index] = 0;
  }
  const HolderReport* master = FindMaster();
  return (sites().HasVotePerSite() ? sites().CountSites(copies) : copies.size()) > kVoterCount / 2 &&
         (master == nullptr || master->idle_time >= kTimeoutCountWithoutQuorum * timeout_);
}

// Any holder can become the master, which then fetches what it lacks. The one with the latest log is fastest.
bool Leadership::IsOutranked() const {
  const auto get_rank = [this](const HolderReport& holder) {
    return std::tuple(~holder.failed_start_count, !IsDrained(holder.index), IsAtMasterSite(holder.index),
                      holder.GetLogEnd(), ~holder.index);
  };
  return std::ranges::any_of(peers_, [&](const auto& peer) {
    return MayRunMaster(peer.second.report) && MaySiteLead(peer.second.report) &&
           get_rank(peer.second.report) > get_rank(own_);
  });
}

bool Leadership::IsElected() const {
  // The first master of a launch is the origin's, however long it takes, unless it is blocked.
  const bool may_lead =
      own_.index == kOriginHolder || (has_launch_ && sites().AreAtSameSite(own_.index, kOriginHolder)) ||
      std::ranges::any_of(GetHolders(), [](const auto& entry) { return entry.second->has_seen_master; });
  if (!may_lead || !HasPreVoted(own_) || !own_.ineligibility.empty()) return false;
  if (is_takeover_requested_) return true;
  if (!MaySiteLead(own_)) return false;
  // When a cut between sites ends, the pre-votes arrive before the master has committed again.
  const bool may_master_resume = sites().HasVotePerSite() && FindMaster() != nullptr;
  const Duration delay =
      election_delay_ + (IsOutranked() ? timeout_ : 0s) + (may_master_resume ? timeout_ : 0s);
  return quorum_time_ && clock_.GetTime() - *quorum_time_ >= delay;
}

void Leadership::AdvanceTime(TimePoint now) {
  if (clock_.Update(now) > kReportLifetime) {
    resumption_time_ = clock_.GetTime();
    current_time_.reset();
    target_log_end_.reset();
  }
  const TimePoint time = clock_.GetTime();
  std::erase_if(peers_, [&](const auto& peer) {
    return time - peer.second.heard_time > GetReportLifetime(peer.first);
  });
  const auto origin = peers_.find(kOriginHolder);
  own_.latest_origin_start_time = origin == peers_.end() ? 0 : origin->second.report.start_time;
  own_.ineligibility =
      time < failure_expiry_ || (own_.was_refused && AwaitsOriginSite()) ? failure_ : ineligibility_;
  if (own_.phase == HolderPhase::kStopping) return;

  if (is_master_) UpdateOwnMaster();
  FollowMasters();
  own_.is_current = has_log_ && current_time_ && time - *current_time_ < timeout_ && own_.synced_position > 0;
  own_.has_timed_out = time - master_time_ >= timeout_ && !outcome_;
  own_.has_site_timed_out = own_.has_timed_out && (time - serving_time_ >= site_rules_.timeout ||
                                                   IsDrained(own_.last_master_index));
  if (!own_.has_timed_out || !HasPreVoteQuorum()) {
    quorum_time_.reset();
  } else if (!quorum_time_) {
    quorum_time_ = time;
    election_delay_ = Duration(random_() % kMaxElectionDelay.count());
  }

  if (outcome_) return;
  UpdateHandover();
  if (own_.phase == HolderPhase::kUndecided) {
    if (time - start_time_ >= kDiscoveryTimeout ||
        std::ranges::all_of(is_discovered_, [](const auto& entry) { return entry.second; })) {
      StartMaster(false);
    }
  } else if (own_.phase == HolderPhase::kFollowing && IsElected()) {
    StartMaster(true);
  }
}

}  // namespace metacomm
