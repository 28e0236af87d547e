#include "study/planner/site_placer.h"

#include <utility>

namespace metacomm {

SitePlacer::SiteLoadEntry& SitePlacer::GetLoad(SiteIndex site) {
  if (site >= loads_.size()) loads_.resize(site + 1);
  loads_[site].stage_counts.resize(graph_.stage_count());
  loads_[site].stage_slots.resize(graph_.stage_count());
  return loads_[site];
}

void SitePlacer::AddWork(MemberId member, SiteIndex site) {
  SiteLoadEntry& load = GetLoad(site);
  ++load.unit_count;
  ++load.stage_counts[member.stage_index];
  const double slot_count = forecaster_.CountSlots(member);
  load.stage_slots[member.stage_index] += slot_count;
  load.work += slot_count * forecaster_.PredictSeconds(member);
}

void SitePlacer::RemoveUnit(uint64_t unit_id, MemberId member) {
  const std::optional<SiteIndex> site = FindUnitSite(unit_id);
  if (!site) return;
  SiteLoadEntry& load = loads_[*site];
  load.units.Erase(unit_id);
  --load.stage_counts[member.stage_index];
  const double slot_count = forecaster_.CountSlots(member);
  load.stage_slots[member.stage_index] -= slot_count;
  load.work -= slot_count * forecaster_.PredictSeconds(member);
  load.work = --load.unit_count == 0 ? 0 : std::max(load.work, 0.0);
}

void SitePlacer::ResetWork(const std::function<MemberId(uint64_t)>& find_member) {
  for (SiteLoadEntry& load : loads_) {
    load.work = 0;
    load.units.ForEach([&](uint64_t unit_id) { load.work += forecaster_.PredictWork(find_member(unit_id)); });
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
}

double SitePlacer::GetBacklogSeconds(SiteIndex site) const {
  return (site < loads_.size() ? loads_[site].work : 0) * forecaster_.GetSiteFactor(site) /
         static_cast<double>(std::max<uint64_t>(sites_[site].worker_count, 1));
}

bool SitePlacer::FillsAllSites(uint32_t stage_index, double slots_per_worker) const {
  for (size_t site = 0; site < sites_.size(); ++site) {
    const bool has_load = site < loads_.size() && !loads_[site].stage_slots.empty();
    if (sites_[site].contact == PlannerSite::Contact::kReachable &&
        (has_load ? loads_[site].stage_slots[stage_index] : 0) <
            slots_per_worker * static_cast<double>(sites_[site].worker_count))
      return false;
  }
  return true;
}

std::optional<SiteIndex> SitePlacer::FindLeastLoadedSite(uint32_t stage_index,
                                                         const StoreBudget& budget) const {
  std::optional<std::tuple<bool, bool, uint64_t, double, SiteIndex>> best;
  for (size_t index = 0; index < sites_.size(); ++index) {
    const PlannerSite& site = sites_[index];
    if (!site.TakesUnits()) continue;
    const bool has_load = index < loads_.size() && !loads_[index].stage_counts.empty();
    const uint64_t missing_size = budget.GetMissingSize(
        stage_index, index, (has_load ? loads_[index].stage_counts[stage_index] : 0) + 1);
    const std::tuple candidate(site.contact != PlannerSite::Contact::kReachable, !site.has_usable_workers,
                               missing_size, GetBacklogSeconds(index), SiteIndex(index));
    if (!best || candidate < *best) best = candidate;
  }
  return best ? std::optional(std::get<SiteIndex>(*best)) : std::nullopt;
}

}  // namespace metacomm
