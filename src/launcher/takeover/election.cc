#include "launcher/takeover/election.h"

#include <algorithm>
#include <tuple>

namespace metacomm {
namespace {

// Reports older than this describe nobody. The election's timeout includes it.
constexpr Duration kReportLifetime = 1s;

}  // namespace

Election::Election(HolderReport identity, size_t holder_count, Duration timeout, TimePoint now)
    : own_(std::move(identity)),
      timeout_(timeout),
      clock_(3 * kReportInterval, now),
      start_time_(now),
      master_time_(now) {
  own_.phase = own_.index == kOriginHolder ? HolderPhase::kUndecided : HolderPhase::kFollowing;
  for (HolderIndex index = 0; index < holder_count; ++index) is_discovered_[index] = index == own_.index;
}

void Election::HandleReport(const HolderReport& report) {
  is_discovered_[report.index] = true;
  if (!IsSameSession(report) && report.session > own_.session && !own_.outcome) {
    announced_outcome_ = own_.outcome = {
        kExitInterrupted, "a later `metacomm run` of this job has taken over host " + own_.host};
  }
  if (report.index == own_.index || !IsSameSession(report)) return;
  const auto known = peers_.find(report.index);
  if (known != peers_.end() && known->second.report.start_time > report.start_time) return;
  peers_[report.index] = {report, clock_.GetTime()};
  if (!report.outcome) return;
  const bool lacks_results = own_.index == kOriginHolder && report.outcome->exit_status <= kExitFailure &&
                             std::tie(own_.synced_epoch, own_.synced_position) <
                                 std::tie(report.synced_epoch, report.synced_position);
  if (lacks_results) {
    announced_outcome_ = {kExitInterrupted,
                          "the run has ended on other hosts before this directory had all of its results"};
  } else if (!announced_outcome_) {
    announced_outcome_ = report.outcome;
  }
  announcement_time_ = clock_.GetTime();
}

void Election::HandleSignOfLife(HolderIndex index, uint64_t start_time) {
  const auto peer = peers_.find(index);
  if (peer != peers_.end() && peer->second.report.start_time == start_time)
    peer->second.heard_time = clock_.GetTime();
}

void Election::HandleUnreachable(HolderIndex index, uint64_t start_time) {
  is_discovered_[index] = true;
  const auto peer = peers_.find(index);
  if (peer != peers_.end() && peer->second.report.start_time == start_time) peers_.erase(peer);
}

void Election::SetProcessState(const HolderMemory& memory, uint8_t heartbeat_count) {
  own_.promised_epoch = memory.promised_epoch;
  own_.synced_epoch = memory.synced_epoch;
  own_.synced_position = memory.synced_position;
  own_.is_voter = memory.is_voter;
  if (std::exchange(heartbeat_count_, heartbeat_count) != heartbeat_count) heartbeat_time_ = clock_.GetTime();
}

void Election::ResignAsMaster() {
  if (!std::exchange(is_master_, false) || own_.phase == HolderPhase::kStopping) return;
  own_.phase = HolderPhase::kFollowing;
}

void Election::AnnounceStop(const std::optional<JobOutcome>& outcome) {
  own_.phase = HolderPhase::kStopping;
  if (outcome) announced_outcome_ = own_.outcome = outcome;
}

std::map<HolderIndex, const HolderReport*> Election::GetHolders() const {
  std::map<HolderIndex, const HolderReport*> holders = {{own_.index, &own_}};
  for (const auto& [index, peer] : peers_) holders[index] = &peer.report;
  return holders;
}

const HolderReport* Election::FindMaster() const {
  const auto get_rank = [](const HolderReport& report) {
    return std::pair(report.phase == HolderPhase::kServingMaster, report.promised_epoch);
  };
  const HolderReport* master = nullptr;
  for (const auto& [index, report] : GetHolders()) {
    if (report->IsResponsiveMaster() && (master == nullptr || get_rank(*report) > get_rank(*master)))
      master = report;
  }
  return master;
}

bool Election::IsSuperseded() const {
  return own_.index == kOriginHolder && std::ranges::any_of(peers_, [&](const auto& peer) {
           return peer.second.report.latest_origin_start_time > own_.start_time;
         });
}

// Every holder that hears the same reports selects the same one: that with the latest log.
bool Election::IsElected() const {
  const HolderReport* winner = nullptr;
  size_t copy_count = 0;
  bool has_seen_master = false;
  for (const auto& [index, report] : GetHolders()) {
    if (report->phase == HolderPhase::kFrozenMaster || report->phase == HolderPhase::kStopping) continue;
    if (!report->has_timed_out) return false;
    has_seen_master |= report->has_seen_master;
    copy_count += report->synced_position > 0 ? 1 : 0;
    if (report->obstacle.empty() &&
        (winner == nullptr || std::tie(report->synced_epoch, report->synced_position) >
                                  std::tie(winner->synced_epoch, winner->synced_position))) {
      winner = report;
    }
  }
  return winner == &own_ && has_seen_master && copy_count >= 2;
}

void Election::AdvanceTime(TimePoint now) {
  clock_.Update(now);
  const TimePoint time = clock_.GetTime();
  std::erase_if(peers_, [&](const auto& peer) { return time - peer.second.heard_time > kReportLifetime; });
  const auto origin = peers_.find(kOriginHolder);
  own_.latest_origin_start_time = origin == peers_.end() ? 0 : origin->second.report.start_time;
  if (own_.phase == HolderPhase::kStopping) return;

  if (is_master_) {
    own_.phase = heartbeat_count_ == 0                      ? HolderPhase::kStartingMaster
                 : time - heartbeat_time_ > kReportLifetime ? HolderPhase::kFrozenMaster
                                                            : HolderPhase::kServingMaster;
  }
  if (const HolderReport* master = FindMaster()) {
    master_time_ = std::max(master_time_, master != &own_ ? peers_.at(master->index).heard_time : time);
    if (!own_.outcome && time - announcement_time_ > timeout_) announced_outcome_.reset();
    own_.has_seen_master |= master->phase == HolderPhase::kServingMaster;
    if (own_.phase == HolderPhase::kUndecided) own_.phase = HolderPhase::kFollowing;
    // A master that serves learns of its successor from the log.
    const bool is_outdated =
        own_.phase == HolderPhase::kFrozenMaster && master->promised_epoch > own_.promised_epoch;
    if ((own_.phase == HolderPhase::kStartingMaster || is_outdated) &&
        master->phase == HolderPhase::kServingMaster)
      ResignAsMaster();
  }
  own_.has_timed_out = time - master_time_ >= timeout_ && !announced_outcome_;

  const bool has_looked = time - start_time_ >= kDiscoveryTimeout ||
                          std::ranges::all_of(is_discovered_, [](const auto& entry) { return entry.second; });
  if (own_.phase == HolderPhase::kUndecided ? has_looked
                                            : own_.phase == HolderPhase::kFollowing && IsElected()) {
    is_master_ = true;
    own_.phase = HolderPhase::kStartingMaster;
  }
}

}  // namespace metacomm
