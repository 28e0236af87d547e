#include "study/planner/scheduler_adapter.h"

#include "ensemble/master/contexts/refused_sites.h"

namespace metacomm {
namespace {

constexpr Duration kDeferralInterval = 1s;
// A moved fold reads its inputs over the links, so its site first gets this long to make room.
constexpr Duration kFoldMoveDelay = 10s;

}  // namespace

SiteSurvey SchedulerAdapter::SurveySites(uint64_t open_unit_count, TimePoint now) {
  const std::vector<SiteRecord>& records = scheduler_.sites();
  survey_time_ = now;
  SiteSurvey survey{.has_started_units = false};
  bool has_silent_site = false;
  for (size_t index = 0; index < records.size(); ++index) {
    const SiteRecord& record = records[index];
    const bool is_connected = record.contact == SiteContact::kConnected;
    const bool is_lost = record.is_retired || log_.steering.IsSiteAbandoned(index);
    const uint64_t worker_count = std::max<uint64_t>(record.max_worker_count, job_.sites[index].worker_count);
    // The free space of a site whose workers are refused must not keep the run waiting.
    const bool is_refused = record.load.usable_count == 0 && HasFailedInLaunch(log_, job_.sites[index].name);
    const bool takes_units = !is_refused && !log_.steering.IsSiteDraining(index);
    survey.sites.push_back({.contact = is_lost        ? PlannerSite::Contact::kLost
                                       : is_connected ? PlannerSite::Contact::kReachable
                                                      : PlannerSite::Contact::kSilent,
                            .worker_count = takes_units ? worker_count : 0,
                            .unit_count = record.leases.units().size(),
                            .has_usable_workers = record.load.usable_count > 0,
                            .hosts = record.known_hosts});
    if (is_connected) {
      contact_times_[index] = now;
      survey.has_started_units |= !record.leases[LeaseState::kStarted].empty();
      survey.slot_count += record.load.running_count + record.load.idle_count;
    } else {
      if (!is_lost && now - contact_times_[index] >= job_.reissue_timeout) survey.overdue_sites.insert(index);
      if (now - contact_times_[index] >= job_.site_autonomy) survey.expired_sites.insert(index);
      survey.stranded_units.Insert(record.leases.units());
      has_silent_site |= !is_lost;
    }
  }
  if (has_silent_site && now >= next_deferral_time_) {
    next_deferral_time_ = now + kDeferralInterval;
    // A site that this master has not heard from may be running any unit that no other site has.
    if (std::ranges::count(records, SiteContact::kWaiting, &SiteRecord::contact) == 0)
      survey.unstarted_units = {0, open_unit_count};
    for (const SiteRecord& record : records) survey.unstarted_units.Insert(record.leases.units());
    survey.unstarted_units.Erase(survey.stranded_units);
  }
  for (const SiteRecord& record : records) {
    if (record.contact != SiteContact::kConnected) continue;
    if (!survey.stranded_units.empty()) survey.stranded_units.Erase(record.leases.units());
    if (!survey.unstarted_units.empty()) survey.unstarted_units.Erase(record.leases[LeaseState::kStarted]);
  }
  if (!survey.has_started_units) survey.restricted_units = ListRestrictedUnits();
  return survey;
}

std::map<std::set<SiteIndex>, RangeSet> SchedulerAdapter::ListRestrictedUnits() const {
  std::map<std::set<SiteIndex>, RangeSet> restricted_units;
  for (const auto& [unit_class, units] : scheduler_.classes().open_classes().classes()) {
    std::set<SiteIndex> sites;
    for (size_t site = 0; site < job_.sites.size(); ++site) {
      const bool has_known_hosts = !scheduler_.sites()[site].known_hosts.empty();
      if ((!has_known_hosts && job_.sites[site].worker_count > 0) ||
          scheduler_.classes().FitsSite({unit_class.needs}, site))
        sites.insert(site);
    }
    if (!sites.empty() && sites.size() < job_.sites.size()) restricted_units[sites].Insert(units);
  }
  return restricted_units;
}

bool SchedulerAdapter::UpdateBlockedSites(const std::set<SiteIndex>& refusing_sites) {
  std::erase_if(refusal_times_, [&](const auto& entry) { return !refusing_sites.contains(entry.first); });
  std::set<SiteIndex> sites;
  for (const SiteIndex site : refusing_sites) {
    if (survey_time_ >= refusal_times_.try_emplace(site, survey_time_).first->second + kFoldMoveDelay)
      sites.insert(site);
  }
  return std::exchange(blocked_sites_, sites) != sites;
}

UnitClass SchedulerAdapter::RestrictFoldClass(UnitClass unit_class) const {
  if (!unit_class.preferred_site) return unit_class;
  const SiteIndex own_site = *unit_class.preferred_site;
  if (has_workers_[own_site]) unit_class.allowed_sites = {own_site};
  if (unit_class.is_transfer || !blocked_sites_.contains(own_site)) return unit_class;
  std::set<uint16_t> sites;
  for (size_t site = 0; site < has_workers_.size(); ++site) {
    if (has_workers_[site] && !blocked_sites_.contains(site) && !log_.steering.IsSiteDraining(site))
      sites.insert(site);
  }
  if (sites.empty()) return unit_class;
  unit_class.allowed_sites = std::move(sites);
  unit_class.preferred_site.reset();
  return unit_class;
}

UnitClass SchedulerAdapter::RestrictClass(UnitClass unit_class) const {
  if (unit_class.rank == graph_.GetFoldRank()) return RestrictFoldClass(std::move(unit_class));
  uint32_t stage_index = 0;
  while (graph_.GetNode(stage_index).rank != unit_class.rank) ++stage_index;
  if (full_sites_[stage_index].empty()) return unit_class;
  std::set<uint16_t> sites;
  for (size_t site = 0; site < has_workers_.size(); ++site) {
    if (has_workers_[site] && !full_sites_[stage_index].contains(site) &&
        scheduler_.classes().FitsSite(unit_class, site))
      sites.insert(site);
  }
  // Without such a site, the budget of all stores decides.
  unit_class.allowed_sites = std::move(sites);
  if (unit_class.preferred_site && !unit_class.IsAllowedAt(*unit_class.preferred_site))
    unit_class.preferred_site.reset();
  return unit_class;
}

void SchedulerAdapter::ApplyPlacements(PlacementUpdate update) {
  std::vector<bool> has_workers;
  for (const SiteRecord& site : scheduler_.sites())
    has_workers.push_back(site.contact == SiteContact::kConnected && site.load.usable_count > 0);
  bool have_sites_changed = std::exchange(has_workers_, has_workers) != has_workers;
  have_sites_changed |= std::exchange(full_sites_, update.full_sites) != update.full_sites;
  have_sites_changed |= UpdateBlockedSites(update.refusing_sites);
  if (have_sites_changed || classes_.range_count() > 2 * pruned_range_count_ + 1024) {
    for (const RangeSet* units : {&log_.saved_units, &log_.failed_units, &log_.withdrawn_units})
      classes_.Erase(classes_.units().Intersect(*units));
    pruned_range_count_ = classes_.range_count();
  }
  classes_.SetClasses(update.classes);
  for (const auto& [unit_class, units] : have_sites_changed ? classes_.classes() : update.classes)
    scheduler_.SetUnitClass(units, RestrictClass(unit_class));
  for (const SiteIndex site : update.lost_sites) {
    // No fence could keep a second execution from the files of unobserved workers.
    if (!scheduler_.sites()[site].load.has_unobserved_workers) scheduler_.ExpireLeases(site);
  }
  scheduler_.SetSourceForecast(std::move(update.forecast));
}

}  // namespace metacomm
