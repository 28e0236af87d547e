#include "study/planner/site_placer.h"

#include <utility>

#include "ensemble/master/leases/class_registry.h"

namespace metacomm {
namespace {

// A group stays whole at a site whose backlog is up to this multiple of the shortest. The groups that can
// run anywhere make up the difference.
constexpr double kMaxBacklogRatio = 1.125;

}  // namespace

SitePlacer::SiteLoadEntry& SitePlacer::GetLoad(SiteIndex site) {
  if (site >= loads_.size()) loads_.resize(site + 1);
  loads_[site].stages.resize(graph_.stage_count());
  return loads_[site];
}

SitePlacer::StageLoad SitePlacer::GetStageLoad(SiteIndex site, uint32_t stage_index) const {
  return site < loads_.size() && !loads_[site].stages.empty() ? loads_[site].stages[stage_index]
                                                              : StageLoad();
}

void SitePlacer::AddWork(MemberId member, SiteIndex site) {
  ++GetLoad(site).unit_count;
  StageLoad& load = loads_[site].stages[member.stage_index];
  ++load.unit_count;
  const double slot_count = forecaster_.CountSlots(member);
  load.slot_count += slot_count;
  load.unscaled_work += slot_count * forecaster_.PredictUnscaledSeconds(member);
}

void SitePlacer::RemoveUnit(uint64_t unit_id, MemberId member) {
  const std::optional<SiteIndex> site = FindUnitSite(unit_id);
  if (!site) return;
  loads_[*site].units.Erase(unit_id);
  --loads_[*site].unit_count;
  StageLoad& load = loads_[*site].stages[member.stage_index];
  const double slot_count = forecaster_.CountSlots(member);
  load.slot_count -= slot_count;
  load.unscaled_work =
      std::max(load.unscaled_work - slot_count * forecaster_.PredictUnscaledSeconds(member), 0.0);
  if (--load.unit_count == 0) load = {};
}

void SitePlacer::ResetWork(uint32_t stage_index, const RangeSet& open_units,
                           const std::function<MemberId(uint64_t)>& find_member) {
  for (size_t site = 0; site < loads_.size(); ++site) {
    double& work = GetLoad(site).stages[stage_index].unscaled_work = 0;
    loads_[site].units.Intersect(open_units).ForEach([&](uint64_t unit_id) {
      const MemberId member = find_member(unit_id);
      work += forecaster_.CountSlots(member) * forecaster_.PredictUnscaledSeconds(member);
    });
  }
}

RangeSet SitePlacer::ClearSite(SiteIndex site) { return std::exchange(GetLoad(site), {}).units; }

std::optional<SiteIndex> SitePlacer::FindUnitSite(uint64_t unit_id) const {
  for (size_t site = 0; site < loads_.size(); ++site) {
    if (loads_[site].units.Contains(unit_id)) return site;
  }
  return std::nullopt;
}

std::optional<SiteIndex> SitePlacer::FindGroupSite(MemberId member) const {
  const std::vector<uint32_t>& groups = graph_.GetNode(member.stage_index).data_groups;
  const std::vector<SiteIndex>& group_sites = group_sites_[member.stage_index];
  if (groups.empty() || groups[member.index] >= group_sites.size()) return std::nullopt;
  const SiteIndex site = group_sites[groups[member.index]];
  if (site >= sites_.size() || sites_[site].contact != PlannerSite::Contact::kReachable) return std::nullopt;
  return site;
}

void SitePlacer::SetGroupSite(MemberId member, SiteIndex site) {
  const std::vector<uint32_t>& groups = graph_.GetNode(member.stage_index).data_groups;
  if (groups.empty()) return;
  std::vector<SiteIndex>& group_sites = group_sites_[member.stage_index];
  if (groups[member.index] >= group_sites.size()) group_sites.resize(groups[member.index] + 1, kNoSite);
  group_sites[groups[member.index]] = site;
  group_needs_[member.stage_index].erase(groups[member.index]);
}

double SitePlacer::GetBacklogSeconds(SiteIndex site) const {
  double work = 0;
  for (uint32_t stage_index = 0; stage_index < graph_.stage_count(); ++stage_index)
    work += forecaster_.GetScale(stage_index) * GetStageLoad(site, stage_index).unscaled_work;
  return work * forecaster_.GetSiteFactor(site) /
         static_cast<double>(std::max<uint64_t>(sites_[site].worker_count, 1));
}

bool SitePlacer::FillsAllSites(uint32_t stage_index, double slots_per_worker) const {
  for (size_t site = 0; site < sites_.size(); ++site) {
    if (sites_[site].contact == PlannerSite::Contact::kReachable &&
        GetStageLoad(site, stage_index).slot_count <
            slots_per_worker * static_cast<double>(sites_[site].worker_count))
      return false;
  }
  return true;
}

std::tuple<bool, bool, uint64_t> SitePlacer::RankSite(SiteIndex site, uint32_t stage_index,
                                                      const StoreBudget& budget) const {
  const uint64_t missing_size =
      budget.GetMissingSize(stage_index, site, GetStageLoad(site, stage_index).unit_count + 1);
  return {sites_[site].contact != PlannerSite::Contact::kReachable, !sites_[site].has_usable_workers,
          missing_size};
}

std::optional<SiteIndex> SitePlacer::FindLeastLoadedSite(uint32_t stage_index, const StoreBudget& budget,
                                                         const std::set<SiteIndex>& excluded_sites) const {
  std::optional<std::tuple<std::tuple<bool, bool, uint64_t>, double, SiteIndex>> best;
  for (size_t index = 0; index < sites_.size(); ++index) {
    if (!sites_[index].TakesUnits() || excluded_sites.contains(index)) continue;
    const std::tuple candidate(RankSite(index, stage_index, budget), GetBacklogSeconds(index),
                               SiteIndex(index));
    if (!best || candidate < *best) best = candidate;
  }
  return best ? std::optional(std::get<SiteIndex>(*best)) : std::nullopt;
}

// A site that has reported no host may have any.
std::set<SiteIndex> SitePlacer::ListUnfitSites(const ResourceNeeds& needs) const {
  std::set<SiteIndex> unfit_sites;
  for (size_t index = 0; index < sites_.size() && needs != ResourceNeeds(); ++index) {
    const HostCounts& hosts = sites_[index].hosts;
    if (!hosts.empty() && CountCoveringHosts(hosts, needs.GetAmounts(1)) < needs.GetHostCount())
      unfit_sites.insert(index);
  }
  return unfit_sites;
}

void SitePlacer::AddGroupNeeds(MemberId member, const ResourceNeeds& needs) {
  const std::vector<uint32_t>& groups = graph_.GetNode(member.stage_index).data_groups;
  if (groups.empty() || needs == ResourceNeeds() || FindGroupSite(member)) return;
  ResourceNeeds& greatest = group_needs_[member.stage_index][groups[member.index]];
  greatest = {std::max(greatest.core_count, needs.core_count),
              std::max(greatest.memory_size, needs.memory_size),
              std::max(greatest.gpu_count, needs.gpu_count), std::max(greatest.node_count, needs.node_count)};
}

std::optional<SiteIndex> SitePlacer::SelectGroupSite(MemberId member, const StoreBudget& budget) const {
  if (const std::optional<SiteIndex> site = FindGroupSite(member)) return site;
  const uint32_t stage_index = member.stage_index;
  const std::optional<SiteIndex> site = FindLeastLoadedSite(stage_index, budget);
  const auto entry = group_needs_[stage_index].find(graph_.GetNode(stage_index).data_groups[member.index]);
  if (entry == group_needs_[stage_index].end()) return site;
  const std::optional<SiteIndex> fitting_site =
      FindLeastLoadedSite(stage_index, budget, ListUnfitSites(entry->second));
  const bool is_comparable =
      fitting_site &&
      RankSite(*fitting_site, stage_index, budget) == RankSite(site.value(), stage_index, budget) &&
      GetBacklogSeconds(*fitting_site) <= kMaxBacklogRatio * GetBacklogSeconds(site.value());
  return is_comparable ? fitting_site : site;
}

SiteIndex SitePlacer::SelectFittingSite(MemberId member, const ResourceNeeds& needs, SiteIndex site,
                                        const StoreBudget& budget) const {
  if (graph_.GetNode(member.stage_index).data_groups.empty()) return site;
  const std::set<SiteIndex> unfit_sites = ListUnfitSites(needs);
  return unfit_sites.contains(site)
             ? FindLeastLoadedSite(member.stage_index, budget, unfit_sites).value_or(site)
             : site;
}

}  // namespace metacomm
