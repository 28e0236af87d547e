#include "ensemble/master/leases/fence_arbiter.h"

#include <algorithm>

#include "ensemble/observer/fence_status.h"

namespace metacomm {
namespace {

bool MayDeliver(const SiteRecord& site, uint64_t unit_id) {
  return site.contact == SiteContact::kConnected && site.leases.units().Contains(unit_id);
}

}  // namespace

uint32_t FenceArbiter::GetLoggedEpoch(uint64_t unit_id) const {
  const auto entry = log_.fence_epochs.find(unit_id);
  // The site that a takeover has given up may displace the tokens of earlier executions.
  return std::max(entry != log_.fence_epochs.end() ? entry->second : 0,
                  GetFirstFenceEpoch(log_.takeover_count) - 1);
}

std::optional<FenceArbiter::Grant> FenceArbiter::GrantEpoch(SiteIndex site, const FenceRequest& request,
                                                            TimePoint now) {
  const uint64_t unit_id = request.unit_id;
  if (log_.HasOutcome(unit_id) || (!request.is_check && !sites_[site].leases.units().Contains(unit_id)) ||
      !log_.generations.SelectStaleUnits(RangeSet::Of(unit_id), request.generation).empty())
    return std::nullopt;
  // A site that does not follow this master may have taken over, and saved the blocker's result.
  const auto may_have_master = [](const SiteRecord& other) {
    return other.contact != SiteContact::kConnected && !other.is_abandoned;
  };
  if (GetFenceTakeoverCount(request.blocker_epoch) > log_.takeover_count && !log_.steering.accepts_loss &&
      std::ranges::any_of(sites_, may_have_master))
    return std::nullopt;
  const uint32_t epoch = GetLoggedEpoch(unit_id), next_epoch = std::max(epoch, request.blocker_epoch) + 1;
  if (request.is_check) return Grant{next_epoch, std::max(epoch, 1U)};
  UnitRecord& record = records_[unit_id];
  if (record.execution_id == request.execution_id && epoch > request.blocker_epoch)
    return Grant{epoch, epoch};
  // The site's dispatcher has waited for its own executions.
  if (request.blocker_site != site && request.blocker_site < sites_.size()) {
    // The unit may never end at the other site, whereas this one has finished it before.
    const bool is_overdue = record.rejected_site == site && now >= record.overdue_time;
    if (MayDeliver(sites_[request.blocker_site], unit_id) && !is_overdue) return std::nullopt;
  }
  record = {request.execution_id};
  return Grant{next_epoch, next_epoch};
}

RangeSet FenceArbiter::RejectOutrankedResults(const ResultBatch& batch, TimePoint now) {
  RangeSet units;
  if (batch.fence_epoch == 0 || (log_.fence_epochs.empty() && log_.takeover_count == 0)) return units;
  const Duration unit_time = batch.cost.GetTotalDuration(batch.units.size()) / batch.units.size();
  batch.units.ForEach([&](uint64_t unit_id) {
    if (batch.fence_epoch >= GetLoggedEpoch(unit_id)) return;
    units.Insert(unit_id);
    UnitRecord& record = records_[unit_id];
    if (std::exchange(record.rejected_site, batch.site) != batch.site) record.overdue_time = now + unit_time;
  });
  return units;
}

RangeSet FenceArbiter::SelectContestedUnits(SiteIndex site, const RangeSet& units) const {
  RangeSet contested_units;
  for (const auto& [begin, end] : units.ranges()) {
    for (auto entry = records_.lower_bound(begin); entry != records_.end() && entry->first < end; ++entry) {
      if (entry->second.rejected_site != site) continue;
      for (const SiteRecord& other : sites_) {
        if (&other != &sites_[site] && MayDeliver(other, entry->first)) contested_units.Insert(entry->first);
      }
    }
  }
  return contested_units;
}

void FenceArbiter::EraseRecords(const RangeSet& units) {
  if (records_.empty()) return;
  for (const auto& [begin, end] : units.ranges())
    records_.erase(records_.lower_bound(begin), records_.lower_bound(end));
}

}  // namespace metacomm
