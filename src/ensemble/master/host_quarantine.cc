#include "ensemble/master/host_quarantine.h"

namespace metacomm {
namespace {

constexpr uint64_t kEvidenceCount = 5;
constexpr uint64_t kMaxTrackedUnitCount = 256;
constexpr Duration kQuarantineDuration = 10min;

}  // namespace

void HostQuarantine::RecordFailure(const HostKey& host, uint64_t unit_id) {
  if (quarantined_.contains(host)) return;
  RangeSet& failed_units = suspects_[host].failed_units;
  if (failed_units.size() == kMaxTrackedUnitCount) failed_units.TakeFirst(1);
  failed_units.Insert(unit_id);
}

void HostQuarantine::RecordSuccess(const HostKey& host, const RangeSet& units, TimePoint now) {
  suspects_.erase(host);
  quarantined_.erase(host);
  for (auto entry = suspects_.begin(); entry != suspects_.end();) {
    auto& [key, suspect] = *entry;
    suspect.saved_elsewhere_count += suspect.failed_units.Intersect(units).size();
    if (suspect.saved_elsewhere_count < kEvidenceCount) {
      ++entry;
      continue;
    }
    LogMessage("host " + key.second +
               " is quarantined for 10 minutes: it fails units that succeed elsewhere");
    quarantined_[key] = now + kQuarantineDuration;
    entry = suspects_.erase(entry);
  }
}

void HostQuarantine::ReleaseExpired(TimePoint now) {
  std::erase_if(quarantined_, [&](const auto& entry) { return entry.second <= now; });
}

}  // namespace metacomm
