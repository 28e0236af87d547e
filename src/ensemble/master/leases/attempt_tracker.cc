#include "ensemble/master/leases/attempt_tracker.h"

namespace metacomm {
namespace {

// A copy that hangs, or whose worker is silent, is awaited for this many unit times or reissue timeouts.
constexpr int kCopyWaitFactor = 4;

}  // namespace

AttemptTracker::AttemptTracker(const JobDescription& job, const LogState& log,
                               const std::vector<SiteRecord>& sites)
    : job_(job), sites_(sites) {
  for (const auto& [unit_id, counts] : log.attempts) {
    if (log.HasOutcome(unit_id)) continue;
    attempts_[unit_id].record = {counts.failure_count, counts.loss_count};
    DeferIfNeeded(unit_id, attempts_[unit_id].record);
  }
}

bool AttemptTracker::IsExhausted(const UnitAttempts& attempts) const {
  return !attempts.withholding_reason.empty() || attempts.record.IsExhausted(job_.max_attempts);
}

void AttemptTracker::DeferIfNeeded(uint64_t unit_id, const AttemptRecord& record) {
  if (record.IsExhausted(job_.max_attempts) || record.loss_count + 1 == GetMaxLossCount(job_.max_attempts))
    deferred_units_.Insert(unit_id);
}

std::optional<AttemptCounts> AttemptTracker::MergeRecord(SiteIndex site, uint64_t unit_id,
                                                         const AttemptRecord& record, TimePoint now) {
  UnitAttempts& attempts = attempts_[unit_id];
  const AttemptCounts previous{attempts.record.failure_count, attempts.record.loss_count};
  attempts.record.Merge(record);
  if (attempts.record.preemption_count >= kInterruptionsPerMove) preempted_units_.Insert(unit_id);
  const AttemptCounts counts{attempts.record.failure_count, attempts.record.loss_count};
  if (counts == previous && attempts.site) return std::nullopt;
  attempts.site = site;
  attempts.time = now;
  DeferIfNeeded(unit_id, attempts.record);
  return counts;
}

void AttemptTracker::RecordWithheldInput(uint64_t unit_id, const std::string& reason, TimePoint now) {
  UnitAttempts& attempts = attempts_[unit_id];
  attempts.withholding_reason = reason;
  attempts.time = now;
  deferred_units_.Insert(unit_id);
}

void AttemptTracker::EraseRecords(const RangeSet& units) {
  if (attempts_.empty()) return;
  deferred_units_.Erase(units);
  preempted_units_.Erase(units);
  for (const auto& [begin, end] : units.ranges())
    attempts_.erase(attempts_.lower_bound(begin), attempts_.lower_bound(end));
}

AttemptMap AttemptTracker::SelectRecords(const RangeSet& units) const {
  AttemptMap records;
  for (const auto& [begin, end] : units.ranges()) {
    for (auto entry = attempts_.lower_bound(begin); entry != attempts_.end() && entry->first < end; ++entry)
      records[entry->first] = entry->second.record;
  }
  return records;
}

RangeSet AttemptTracker::TakeUnitsToRunLast() {
  RangeSet units;
  deferred_units_.ForEach([&](uint64_t unit_id) {
    if (!IsExhausted(attempts_.at(unit_id))) units.Insert(unit_id);
  });
  deferred_units_.Erase(units);
  return units;
}

std::vector<UnitFailure> AttemptTracker::FindFailures(const RangeSet& excluded_units, bool has_other_work,
                                                      Duration unit_time, TimePoint now) const {
  std::vector<UnitFailure> failures;
  deferred_units_.Subtract(excluded_units).ForEach([&](uint64_t unit_id) {
    const UnitAttempts& attempts = attempts_.at(unit_id);
    if (!IsExhausted(attempts)) return;
    const auto& [record, site_index, time, withholding_reason] = attempts;
    const bool was_killed = withholding_reason.empty() && record.failure_count < job_.max_attempts;
    const bool has_copy =
        (was_killed && record.has_silent_copy) || std::ranges::any_of(sites_, [&](const SiteRecord& site) {
          return site.contact == SiteContact::kConnected && site.leases.units().Contains(unit_id);
        });
    if ((was_killed && has_other_work) ||
        (has_copy && now < time + kCopyWaitFactor * std::max(unit_time, job_.reissue_timeout))) {
      return;
    }
    const std::string& message = withholding_reason.empty() ? record.message : withholding_reason;
    failures.push_back(
        {unit_id, message.empty() ? "the unit used up its attempts before the master restarted" : message,
         site_index ? job_.sites[*site_index].name : "", record.host,
         record.failure_count + record.loss_count});
  });
  return failures;
}

}  // namespace metacomm
