#include "ensemble/master/leases/class_registry.h"

#include <fmt/format.h>

namespace metacomm {
namespace {

constexpr size_t kMaxWaitingGroupCount = 16;
constexpr size_t kMinListedClassCount = 1024;

const HostCounts& GetLatestHosts(const SiteRecord& site) {
  return site.load.resources.hosts.empty() ? site.known_hosts : site.load.resources.hosts;
}

// The known hosts of the site, with the memory and GPUs that its next allocations can have.
HostCounts ListRequestableHosts(const SiteRecord& site) {
  HostCounts hosts;
  for (const auto& [size, count] : site.known_hosts) {
    uint32_t& host_count =
        hosts[{size.core_count, std::max(size.memory_size, site.requestable_size.memory_size),
               std::max(size.gpu_count, site.requestable_size.gpu_count)}];
    host_count = std::max(host_count, count);
  }
  return hosts;
}

bool HasHostsFor(const HostCounts& hosts, const ResourceAmounts& amounts, const ResourceNeeds& needs) {
  return CountCoveringHosts(hosts, amounts) >= needs.GetHostCount();
}

// For units that fit the site's hosts.
const char* DescribeWait(const SiteRecord& site, const UnitClass& unit_class, const ResourceAmounts& amounts,
                         const RangeSet& units) {
  const SiteResources& resources = site.load.resources;
  const auto is_free = [&](const ResourceAmounts& part) {
    return HasHostsFor(resources.free_hosts, part, unit_class.needs);
  };
  if (!is_free({amounts.core_count})) return "for free cores";
  if (!is_free({amounts.core_count, amounts.memory_size})) return "for free memory";
  if (!is_free(amounts)) return "for a free GPU";
  if (site.leases[LeaseState::kQueued].Intersect(units).empty())
    return "for their inputs, or for another site";
  if (resources.awaits_results) return "for the site's results to reach the master";
  if (resources.lacks_store_room && site.directive.store_limits.contains(unit_class.rank))
    return "for room in the site's store";
  if (std::isfinite(resources.admitted_seconds)) return "for an allocation with enough time left";
  return "for their inputs, or for another site";
}

}  // namespace

uint64_t CountCoveringHosts(const HostCounts& hosts, const ResourceAmounts& amounts) {
  uint64_t count = 0;
  for (const auto& [size, host_count] : hosts) count += size.Covers(amounts) ? host_count : 0;
  return count;
}

void ClassRegistry::DeclareClass(const RangeSet& units, const UnitClass& unit_class) {
  if (unit_class.IsDefault()) {
    if (!is_used_) return;
    declared_classes_.Erase(units);
  } else {
    declared_classes_.SetClass(units, unit_class);
  }
  UpdateClasses(units);
}

void ClassRegistry::SetPriorities(const std::map<int32_t, RangeSet>& priorities) {
  if (priorities == priorities_) return;
  RangeSet changed_units;
  for (const auto& [priority, units] : priorities)
    changed_units.Insert(units.Subtract(priorities_[priority]));
  priorities_ = priorities;
  UpdateClasses(changed_units);
}

void ClassRegistry::RaiseMemory(uint64_t unit_id, uint64_t memory_size) {
  learned_memory_sizes_[unit_id] = std::max(learned_memory_sizes_[unit_id], memory_size);
  UpdateClasses(RangeSet::Of(unit_id));
}

UnitClass ClassRegistry::GetClass(uint64_t unit_id) const {
  return SplitUnits(RangeSet::Of(unit_id)).begin()->first;
}

UnitClasses ClassRegistry::SplitUnits(const RangeSet& units) const {
  UnitClasses classes;
  const auto add_units = [&](const UnitClass& unit_class, RangeSet class_units) {
    if (class_units.empty()) return;
    const auto end = learned_memory_sizes_.upper_bound(class_units.back());
    for (auto entry = learned_memory_sizes_.lower_bound(class_units.front()); entry != end; ++entry) {
      if (!class_units.Contains(entry->first)) continue;
      UnitClass larger_class = unit_class;
      larger_class.needs.memory_size = std::max(unit_class.needs.memory_size, entry->second);
      classes[larger_class].Insert(entry->first);
      class_units.Erase(entry->first);
    }
    if (!class_units.empty()) classes[unit_class].Insert(class_units);
  };
  for (auto& [unit_class, class_units] : declared_classes_.SplitUnits(units)) {
    for (const auto& [priority, priority_units] : priorities_) {
      UnitClass prioritized_class = unit_class;
      prioritized_class.priority = priority;
      add_units(prioritized_class, class_units.Intersect(priority_units));
      class_units.Erase(priority_units);
    }
    add_units(unit_class, std::move(class_units));
  }
  return classes;
}

void ClassRegistry::UpdateClasses(const RangeSet& units) {
  for (const auto& [unit_class, class_units] : SplitUnits(SelectWithoutOutcome(log_, units))) {
    if (unit_class.IsDefault()) {
      open_classes_.Erase(class_units);
    } else {
      open_classes_.SetClass(class_units, unit_class);
      is_used_ = true;
      max_host_count_ = std::max(max_host_count_, unit_class.needs.GetHostCount());
    }
  }
  if (!is_used_) return;
  changed_units_.Insert(units);
  for (SiteRecord& site : sites_) site.reclassified_units.Insert(units.Intersect(site.leases.units()));
}

void ClassRegistry::CloseUnits(const RangeSet& units) {
  open_classes_.Erase(units);
  for (SiteRecord& site : sites_) site.unfit_units.Erase(units);
}

void ClassRegistry::RecordHosts(SiteIndex index, TimePoint now) {
  SiteRecord& site = sites_[index];
  const ResourceAmounts& reported = site.load.resources.requestable_size;
  site.requestable_size = {0, std::max(site.requestable_size.memory_size, reported.memory_size),
                           std::max(site.requestable_size.gpu_count, reported.gpu_count)};
  for (const auto& [size, count] : site.load.resources.hosts) {
    uint32_t& known_count = site.known_hosts[size];
    if (count > known_count) site.host_growth_time = now;
    known_count = std::max(known_count, count);
  }
}

bool ClassRegistry::FitsSite(const UnitClass& unit_class, SiteIndex index) const {
  const HostCounts& hosts = GetLatestHosts(sites_[index]);
  return unit_class.IsAllowedAt(index) &&
         (unit_class.needs == ResourceNeeds() ||
          HasHostsFor(hosts, GetAmounts(unit_class, index), unit_class.needs));
}

void ClassRegistry::UpdateUnfitUnits() {
  const RangeSet changed_units = std::exchange(changed_units_, {});
  const bool have_most_changed = changed_units.size() >= open_classes_.classes().size();
  const UnitClasses changed_classes =
      have_most_changed ? UnitClasses() : open_classes_.SplitUnits(changed_units);
  for (size_t index = 0; index < sites_.size(); ++index) {
    HostCounts hosts = GetLatestHosts(sites_[index]);
    for (auto& [size, count] : hosts) count = std::min(count, max_host_count_);
    const bool visits_all = std::exchange(fitted_hosts_[index], hosts) != hosts || have_most_changed;
    sites_[index].unfit_units = visits_all ? RangeSet() : sites_[index].unfit_units.Subtract(changed_units);
    for (const auto& [unit_class, units] : visits_all ? open_classes_.classes() : changed_classes) {
      if (!FitsSite(unit_class, index)) sites_[index].unfit_units.Insert(units);
    }
  }
}

// A larger host may be among those that have yet to start.
bool ClassRegistry::HasReportedHosts(size_t index, TimePoint now) const {
  const SiteRecord& site = sites_[index];
  return !site.known_hosts.empty() && (site.max_worker_count >= job_.sites[index].worker_count ||
                                       now >= site.host_growth_time + timings_.silence_timeout);
}

bool ClassRegistry::MayGetHostsFor(const UnitClass& unit_class, size_t index, TimePoint now) const {
  const SiteRecord& site = sites_[index];
  const SiteDescription& description = job_.sites[index];
  const uint64_t host_count = CountCoveringHosts(ListRequestableHosts(site), GetAmounts(unit_class, index));
  if (!HasReportedHosts(index, now) || host_count >= unit_class.needs.GetHostCount()) return true;
  // Its other allocations may be pending.
  return host_count > 0 && !description.starts_at_launch && site.max_worker_count < description.worker_count;
}

std::vector<UnitFailure> ClassRegistry::ListOversizedUnits(const RangeSet& units, TimePoint now) const {
  std::vector<UnitFailure> failures;
  if (std::ranges::all_of(sites_, [](const SiteRecord& site) { return site.known_hosts.empty(); }))
    return failures;
  RangeSet unfit_units = units.Intersect(open_classes_.units());
  for (size_t index = 0; index < sites_.size(); ++index) {
    if (MayRunAt({}, index)) unfit_units = unfit_units.Intersect(sites_[index].unfit_units);
  }
  for (const auto& [unit_class, class_units] : open_classes_.SplitUnits(unfit_units)) {
    // The hosts that come closest: by the number of resources that suffice, and then by size.
    std::optional<std::tuple<int, ResourceAmounts, uint32_t, size_t>> largest;
    bool may_fit = false;
    for (size_t index = 0; index < sites_.size() && !may_fit; ++index) {
      if (!MayRunAt(unit_class, index)) continue;
      may_fit = MayGetHostsFor(unit_class, index, now);
      const ResourceAmounts amounts = GetAmounts(unit_class, index);
      for (const auto& [size, count] : ListRequestableHosts(sites_[index])) {
        const int score = (size.core_count >= amounts.core_count) +
                          (size.memory_size >= amounts.memory_size) + (size.gpu_count >= amounts.gpu_count);
        largest = std::max(largest, {{score, size, count, index}});
      }
    }
    if (may_fit || !largest) continue;
    const auto& [score, size, count, index] = *largest;
    const uint32_t host_count = unit_class.needs.GetHostCount();
    const std::string message = fmt::format(
        "fits no host: it needs {}, and the largest host has {}{} (site {}{})",
        DescribeAmounts(GetAmounts(unit_class, index), host_count), DescribeAmounts(size),
        size.gpu_count == 0 && unit_class.needs.gpu_count > 0U ? ", and no GPU" : "", job_.sites[index].name,
        host_count > 1 ? fmt::format(", which has {} of them", count) : "");
    class_units.ForEach([&](uint64_t unit_id) { failures.push_back({unit_id, message}); });
  }
  return failures;
}

uint64_t ClassRegistry::SelectLargerMemory(uint64_t unit_id, uint64_t memory_size, TimePoint now) const {
  UnitClass unit_class = GetClass(unit_id);
  unit_class.needs.memory_size = 0;
  uint64_t max_size = 0;
  bool are_hosts_known = true;
  for (size_t index = 0; index < sites_.size(); ++index) {
    if (!MayRunAt(unit_class, index)) continue;
    are_hosts_known = are_hosts_known && HasReportedHosts(index, now);
    const HostCounts hosts = ListRequestableHosts(sites_[index]);
    for (const auto& [size, count] : hosts) {
      ResourceAmounts amounts = GetAmounts(unit_class, index);
      amounts.memory_size = size.memory_size;
      if (HasHostsFor(hosts, amounts, unit_class.needs)) max_size = std::max(max_size, size.memory_size);
    }
  }
  if (max_size > memory_size) return std::min(2 * memory_size, max_size);
  // It then waits for the other sites' hosts.
  return are_hosts_known ? 0 : memory_size + (1 << 20);
}

// Returns the classes of `units` that allow the site. The one after `max_count` also gets the remaining units
// that fit.
UnitClasses ClassRegistry::ListFirstClasses(const RangeSet& units, size_t max_count, SiteIndex index) const {
  UnitClasses classes;
  if (units.empty()) return classes;
  RangeSet passed_units = units.Subtract(open_classes_.units());
  if (!passed_units.empty()) classes[{}] = passed_units;
  const bool may_be_cut = open_classes_.classes().size() >= max_count;
  for (const auto& [unit_class, open_units] : open_classes_.classes()) {
    if (!unit_class.IsAllowedAt(index)) continue;
    RangeSet class_units = open_units.Intersect(units);
    if (class_units.empty()) continue;
    if (classes.size() == max_count) {
      classes[unit_class] = units.Subtract(passed_units).Subtract(sites_[index].unfit_units);
      classes[unit_class].Insert(class_units);
      break;
    }
    if (may_be_cut) passed_units.Insert(class_units);
    classes[unit_class] = std::move(class_units);
  }
  return classes;
}

std::vector<WaitingUnits> ClassRegistry::ListWaitingUnits(SiteIndex index, const RangeSet& units) const {
  const SiteRecord& site = sites_[index];
  const SiteResources& resources = site.load.resources;
  std::vector<WaitingUnits> groups;
  std::optional<int32_t> highest_priority;
  const UnitClasses classes = ListFirstClasses(
      units, kMinListedClassCount + std::max(job_.sites[index].worker_count, site.max_worker_count), index);
  for (const auto& [unit_class, class_units] : classes) {
    const ResourceAmounts amounts = GetAmounts(unit_class, index);
    const uint32_t host_count = unit_class.needs.GetHostCount();
    const auto group = std::ranges::find_if(groups, [&](const WaitingUnits& other) {
      return other.host_count == host_count &&
             (groups.size() < kMaxWaitingGroupCount ? other.amounts == amounts
                                                    : other.amounts.Covers(amounts));
    });
    if (group != groups.end()) {
      group->unit_count += class_units.size();
      continue;
    }
    const bool fits = FitsSite(unit_class, index);
    if (fits) highest_priority = highest_priority.value_or(unit_class.priority);
    const char* const reason = resources.hosts.empty() ? "for a worker"
                               : !fits ? (CountCoveringHosts(resources.hosts, {0, 0, amounts.gpu_count}) == 0
                                              ? "for a host with enough GPUs"
                                              : "for a larger host, or for more hosts")
                               : unit_class.priority < highest_priority
                                   ? "behind a higher priority"
                                   : DescribeWait(site, unit_class, amounts, class_units);
    if (groups.size() < 4 * kMaxWaitingGroupCount)
      groups.push_back(
          {amounts, host_count, class_units.size(), class_units.front(), reason,
           site.known_hosts.empty() || CountCoveringHosts(ListRequestableHosts(site), amounts) > 0});
  }
  return groups;
}

}  // namespace metacomm
