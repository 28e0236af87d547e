#include "ensemble/master/leases/unit_restrictions.h"

namespace metacomm {

RangeSet UnitRestrictions::RecordReport(SiteIndex index, const SiteReport& report) {
  SiteRecord& site = sites_[index];
  // A unit that every site has returned avoids only the latest.
  const RangeSet avoided_units = SelectWithoutOutcome(log_, report.avoided_units);
  RangeSet common_units = avoided_units;
  for (const SiteRecord& other : sites_) {
    if (&other != &site && other.load.usable_count > 0)
      common_units = common_units.Intersect(other.avoided_units);
  }
  for (SiteRecord& other : sites_) other.avoided_units.Erase(common_units);
  site.avoided_units.Insert(avoided_units);
  if (site.load.time_limit / 5 * 4 > site.outlasted_limit) site.outlasting_units = {};
  if (site.outlasting_units.empty()) site.outlasted_limit = site.load.time_limit;
  site.outlasting_units.Insert(SelectWithoutOutcome(log_, report.outlasting_units));
  site.refused_units.Insert(SelectWithoutOutcome(log_, report.refused_units));
  SelectWithoutOutcome(log_, report.refused_units).ForEach([&](uint64_t unit_id) {
    const auto message = report.refusal_messages.find(unit_id);
    refusals_[unit_id] = {
        unit_id,
        "every site refused the unit: " +
            (message != report.refusal_messages.end() ? message->second : "its input or result does not fit"),
        job_.sites[index].name};
  });
  return avoided_units.Subtract(common_units).Subtract(report.returned_units);
}

void UnitRestrictions::EraseUnits(const RangeSet& units) {
  for (SiteRecord& site : sites_) {
    for (RangeSet* set : {&site.refused_units, &site.avoided_units, &site.outlasting_units})
      set->Erase(units);
  }
  for (const auto& [begin, end] : units.ranges())
    refusals_.erase(refusals_.lower_bound(begin), refusals_.lower_bound(end));
}

std::vector<UnitFailure> UnitRestrictions::ListRefusals(const RangeSet& units) const {
  std::optional<RangeSet> refused_units;
  for (size_t index = 0; index < sites_.size(); ++index) {
    if (MayHaveWorkers(index))
      refused_units = sites_[index].refused_units.Intersect(refused_units ? *refused_units : units);
  }
  std::vector<UnitFailure> failures;
  if (refused_units)
    refused_units->ForEach([&](uint64_t unit_id) { failures.push_back(refusals_.at(unit_id)); });
  return failures;
}

RangeSet UnitRestrictions::SelectUnrunnableUnits(const RangeSet& units) const {
  RangeSet long_units;
  for (const SiteRecord& site : sites_) long_units.Insert(site.outlasting_units.Intersect(units));
  for (size_t index = 0; index < sites_.size(); ++index) {
    const SiteRecord& site = sites_[index];
    if (MayHaveWorkers(index))
      long_units.Erase(long_units.Subtract(site.outlasting_units).Subtract(site.refused_units));
  }
  return long_units;
}

}  // namespace metacomm
