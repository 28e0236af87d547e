#include "ensemble/master/leases/class_planner.h"

#include <cmath>

namespace metacomm {
namespace {

// A site holds this part of its share in advance, and gets it in this many steps.
constexpr double kClassAdvanceShare = 0.8;
constexpr uint64_t kAdvanceStepCount = 16;
// Of each priority and rank, this many classes with the oldest units reach a site whose lease is full.
constexpr size_t kPromptGroupCount = 64;
// A plan considers this many classes and one for each worker, and then those that fit where these leave
// resources free. The others follow as they end.
constexpr size_t kMinPlannedGroupCount = 1024;

// Due units share a group if their paths are in the same run of this many duration classes.
constexpr uint8_t kPathClassesPerGroup = 4;
constexpr uint64_t kMaxDueCount = 2048;
constexpr uint64_t kPredictedUnitsPerGroup = 16;
// Without a source's forecast, a unit is due when this multiple of its duration remains.
constexpr double kClassDueFactor = 5;
// A host starts a unit only with about this multiple of its duration left.
constexpr double kAdmissionMargin = 1.1;
// A transfer keeps a worker and a link busy, so it must gain this multiple of its time.
constexpr double kMoveCostFactor = 4;
// For a link whose capacity has not been measured.
constexpr double kAssumedLinkBytesPerSecond = 2.5e6;

uint64_t GetExcess(uint64_t count, uint64_t limit) { return count - std::min(count, limit); }

// Takes up to `max_count` units' resources from `free_hosts`, and returns how many units they suffice for.
uint64_t TakeFreeResources(HostCounts& free_hosts, const ResourceAmounts& amounts, uint32_t host_count,
                           uint64_t max_count) {
  uint64_t slot_count = 0;
  for (const auto& [size, count] : free_hosts) slot_count += count * size.CountFitting(amounts);
  const uint64_t covering_count = CountCoveringHosts(free_hosts, amounts);
  const uint64_t unit_count = covering_count < host_count ? 0 : std::min(slot_count / host_count, max_count);
  if (unit_count == 0) return 0;
  uint64_t missing_count = unit_count * host_count;
  HostCounts remaining_hosts;
  for (auto [size, count] : free_hosts) {
    const uint64_t fitting_count = std::min(size.CountFitting(amounts), unit_count);
    while (fitting_count > 0 && missing_count > 0 && count > 0) {
      const uint64_t taken_count = std::min(fitting_count, missing_count);
      const auto used_count = static_cast<uint32_t>(std::min<uint64_t>(count, missing_count / taken_count));
      ResourceAmounts remainder = size;
      remainder.Subtract(amounts, taken_count);
      if (remainder.core_count > 0) remaining_hosts[remainder] += used_count;
      count -= used_count;
      missing_count -= used_count * taken_count;
    }
    if (count > 0) remaining_hosts[size] += count;
  }
  free_hosts = std::move(remaining_hosts);
  return unit_count;
}

}  // namespace

// One site during one plan, after the shares of the classes that precede the current one.
struct ClassPlanner::SiteBacklog {
  const SiteRecord* site = nullptr;
  SiteEstimate estimate;
  RangeSet unstarted_units;
  ResourceAmounts capacity;
  HostCounts hosts, free_hosts;
  uint64_t idle_count = 0;  // Of its workers.
  // For how long those shares occupy all of the site's cores, memory and GPUs, and its path.
  double core_seconds = 0, memory_seconds = 0, gpu_seconds = 0, link_seconds = 0;
  // Likewise, for the cores and GPUs of all unstarted units that prefer this site or fit no other.
  double own_core_seconds = 0, own_gpu_seconds = 0;
  bool has_own_units = false;               // They could use its free resources, and prefer no other site.
  std::optional<int32_t> lacking_priority;  // The highest of which it has not got its share.
  SitePlan plan;
};

// The unstarted units of a class that the same sites cannot take.
struct ClassPlanner::Group {
  const UnitClass* unit_class = nullptr;
  RangeSet units, unleased_units;
  std::set<size_t> excluded_sites;
  double path_seconds = 0;                  // Nonzero if the units are due.
  std::optional<double> predicted_seconds;  // Their mean.
};

// When the units of a group could start at one site.
struct ClassPlanner::Offer {
  SiteBacklog* backlog = nullptr;
  ResourceAmounts amounts;
  RangeSet queued_units;
  uint64_t held_count = 0;  // Queued or in transit.
  uint64_t slot_count = 0;  // How many can run at once.
  uint64_t free_count = 0;  // How many can start after free_seconds.
  double unit_seconds = 0, response_seconds = 0, free_seconds = 0;
  // After delay_seconds, running units end at an even rate, and a further one starts in each period.
  double delay_seconds = 0, period_seconds = INFINITY;
  double transfer_seconds = 0;  // For the data of a unit that need not leave its preferred site.
  uint64_t share = 0;

  uint64_t CountStartedWithin(double seconds) const {
    return (seconds >= free_seconds ? free_count : 0) +
           static_cast<uint64_t>(std::clamp((seconds - delay_seconds) / period_seconds, 0.0, 1e15));
  }
};

void ClassPlanner::PredictGroup(Group& group) const {
  if (predictor_.index().empty()) return;
  double sum = 0, count = 0;
  uint64_t offset = 0;
  for (const auto& [begin, end] : group.units.ranges()) {
    for (; offset < end - begin; offset += 1 + group.units.size() / kPredictedUnitsPerGroup) {
      const std::optional<double> seconds = predictor_.index().FindSeconds(begin + offset);
      if (!seconds) return;
      sum += *seconds;
      ++count;
    }
    offset -= end - begin;
  }
  group.predicted_seconds = sum / count;
}

void ClassPlanner::SplitDueUnits(std::vector<Group>& groups, const RangeSet& unstarted_units) {
  DurationIndex& paths = predictor_.path_index();
  const std::optional<SourceForecast>& forecast = predictor_.source_forecast();
  const double due_seconds = forecast ? forecast->due_seconds : finish_seconds_ / kClassDueFactor;
  if (paths.empty() || job_.keeps_id_order || !std::isfinite(due_seconds)) return;
  uint64_t worker_count = 0;
  for (const SiteRecord& site : sites_) worker_count += site.load.usable_count;
  const RangeSet due_units =
      paths.SelectLongest(unstarted_units, due_seconds, INFINITY, std::min(2 * worker_count, kMaxDueCount));
  for (size_t index = groups.size(); index-- > 0 && !due_units.empty();) {
    if (groups[index].unit_class->IsDefault()) continue;
    const RangeSet units = groups[index].units.Intersect(due_units);
    groups[index].units.Erase(units);
    DurationClasses parts;
    units.ForEach(
        [&](uint64_t unit_id) { parts[paths.GetClass(unit_id) / kPathClassesPerGroup].Insert(unit_id); });
    for (auto& [part_class, part_units] : parts) {
      const double seconds = paths.FindSeconds(part_units.front()).value();
      groups.push_back(
          {groups[index].unit_class, std::move(part_units), {}, groups[index].excluded_sites, seconds});
    }
  }
}

std::optional<double> ClassPlanner::EstimateMoveSeconds(const UnitClass& unit_class, size_t site) const {
  const std::optional<SourceForecast>& forecast = predictor_.source_forecast();
  if (!forecast || !forecast->ranks.contains(unit_class.rank)) return std::nullopt;
  const std::vector<LinkReport>& links = sites_[site].links;
  const auto link = std::ranges::find(links, *unit_class.preferred_site, &LinkReport::peer);
  const double rate = link != links.end() && link->inbound_bandwidth > 0
                          ? static_cast<double>(link->inbound_bandwidth)
                          : kAssumedLinkBytesPerSecond;
  return static_cast<double>(forecast->ranks.at(unit_class.rank).move_size) / rate;
}

RangeSet ClassPlanner::LimitCopies(const RangeSet& units, size_t site,
                                   const std::vector<SiteEstimate>& estimates) {
  RangeSet excess_units;
  for (auto& [unit_class, class_units] : registry_.open_classes().SplitUnits(units)) {
    const size_t source = unit_class.preferred_site.value_or(site);
    if (source == site || source >= sites_.size() || !estimates[source].is_responsive) continue;
    const double seconds = kMoveCostFactor * EstimateMoveSeconds(unit_class, site).value_or(0);
    if (seconds == 0) continue;
    const double max_seconds = ToSeconds(timings_.GetResponseTime(sites_[source].load.round_trip_time));
    for (double& queue_seconds = transfer_queues_[{source, site}];
         queue_seconds < max_seconds && !class_units.empty(); queue_seconds += seconds)
      class_units.TakeLast(1);
    excess_units.Insert(class_units);
  }
  return excess_units;
}

void ClassPlanner::SumOwnWork(const std::vector<Group>& groups, std::vector<SiteBacklog>& backlogs) const {
  for (const Group& group : groups) {
    const UnitClass& unit_class = *group.unit_class;
    const auto fits = [&](const SiteRecord& site) { return !site.unfit_units.Contains(group.units.front()); };
    size_t index = unit_class.preferred_site.value_or(sites_.size());
    if (std::ranges::count_if(sites_, fits) == 1) index = std::ranges::find_if(sites_, fits) - sites_.begin();
    if (index >= sites_.size() || !fits(sites_[index])) continue;
    SiteBacklog& backlog = backlogs[index];
    const ResourceAmounts amounts = unit_class.needs.GetAmounts(job_.sites[index].cores_per_worker);
    const double seconds = static_cast<double>(group.units.size() * unit_class.needs.GetHostCount()) *
                           EstimateSeconds(group, backlog.estimate);
    backlog.own_core_seconds += seconds * static_cast<double>(amounts.core_count) /
                                std::max(static_cast<double>(backlog.capacity.core_count), 1.0);
    backlog.own_gpu_seconds += seconds * static_cast<double>(amounts.gpu_count) /
                               std::max(static_cast<double>(backlog.capacity.gpu_count), 1.0);
  }
}

double ClassPlanner::EstimateSeconds(const Group& group, const SiteEstimate& estimate) const {
  if (group.predicted_seconds) return *group.predicted_seconds * estimate.site_factor;
  const auto sum = durations_.find(DurationGroup::Of(*group.unit_class));
  return std::max(1e-6, sum != durations_.end() && sum->second.count > 0
                            ? estimate.site_factor * sum->second.seconds / sum->second.count
                            : estimate.unit_seconds);
}

std::vector<ClassPlanner::Group> ClassPlanner::ListGroups(const RangeSet& unleased_units,
                                                          const std::vector<SiteBacklog>& backlogs) {
  static const UnitClass default_class;
  RangeSet unstarted_units = unleased_units;
  size_t max_count = kMinPlannedGroupCount;
  for (const SiteBacklog& backlog : backlogs) {
    unstarted_units.Insert(backlog.unstarted_units);
    max_count += backlog.site->load.usable_count;
  }
  std::vector<Group> groups;
  const auto add_group = [&](const UnitClass& unit_class, RangeSet units) {
    if (!units.empty()) groups.push_back({&unit_class, std::move(units)});
  };
  add_group(default_class, unstarted_units.Subtract(registry_.open_classes().units()));
  // By site: the idle workers for which no listed class has a unit that fits.
  std::vector<uint64_t> idle_counts;
  idle_counts.reserve(backlogs.size());
  for (const SiteBacklog& backlog : backlogs)
    idle_counts.push_back(backlog.free_hosts.empty() ? 0 : backlog.idle_count);
  const bool has_work =
      !unstarted_units.empty() && std::ranges::any_of(backlogs, [](const SiteBacklog& backlog) {
        return !backlog.hosts.empty() || !backlog.unstarted_units.empty();
      });
  const UnitClasses& classes = registry_.open_classes().classes();
  for (const auto& [unit_class, units] : classes) {
    if (!has_work || (groups.size() >= max_count && std::ranges::max(idle_counts) == 0)) break;
    bool fits_free_resources = false;
    for (size_t index = 0; index < backlogs.size() && classes.size() >= max_count; ++index) {
      const ResourceAmounts amounts = unit_class.needs.GetAmounts(job_.sites[index].cores_per_worker);
      if (idle_counts[index] == 0 || !unit_class.IsAllowedAt(index) ||
          CountCoveringHosts(backlogs[index].free_hosts, amounts) < unit_class.needs.GetHostCount())
        continue;
      fits_free_resources = true;
      idle_counts[index] = GetExcess(idle_counts[index], units.Intersect(unstarted_units).size());
    }
    if (groups.size() >= max_count && !fits_free_resources) continue;
    // A class that waits for a site's hosts must not crowd out the others.
    const bool is_plannable = std::ranges::any_of(backlogs, [&](const SiteBacklog& backlog) {
      return (!backlog.hosts.empty() && !backlog.site->unfit_units.Contains(units.front())) ||
             !backlog.unstarted_units.Intersect(units).empty();
    });
    if (is_plannable) add_group(unit_class, units.Intersect(unstarted_units));
  }
  for (size_t index = 0; index < sites_.size(); ++index) {
    const SiteRecord& site = sites_[index];
    RangeSet excluded_units;
    for (const SiteBacklog& other : backlogs) {
      if (!other.estimate.is_responsive || !other.site->load.has_healthy_worker) continue;
      excluded_units.Insert(site.avoided_units.Subtract(other.site->avoided_units)
                                .Subtract(other.site->unfit_units)
                                .Subtract(other.site->refused_units)
                                .Subtract(other.site->outlasting_units));
    }
    excluded_units = excluded_units.Intersect(unleased_units);
    excluded_units.Insert(site.refused_units);
    excluded_units.Insert(site.outlasting_units);
    for (size_t position = groups.size(); position-- > 0 && !excluded_units.empty();) {
      Group part{groups[position].unit_class,
                 groups[position].units.Intersect(excluded_units),
                 {},
                 groups[position].excluded_sites};
      if (part.units.empty()) continue;
      groups[position].units.Erase(part.units);
      part.excluded_sites.insert(index);
      groups.push_back(std::move(part));
    }
  }
  SplitDueUnits(groups, unstarted_units);
  std::erase_if(groups, [](const Group& group) { return group.units.empty(); });
  for (Group& group : groups) {
    group.unleased_units = group.units.Intersect(unleased_units);
    PredictGroup(group);
  }
  // Units that have fewer sites to choose from come first, and then the oldest.
  std::ranges::sort(groups, {}, [&](const Group& group) {
    const UnitClass& unit_class = *group.unit_class;
    const auto site_count = std::ranges::count_if(
        sites_, [&](const SiteRecord& site) { return !site.unfit_units.Contains(group.units.front()); });
    return std::tuple(-int64_t{unit_class.priority}, -group.path_seconds, -int64_t{unit_class.rank},
                      unit_class.preferred_site ? 1 : site_count - std::ssize(group.excluded_sites),
                      group.units.front());
  });
  return groups;
}

std::vector<ClassPlanner::Offer> ClassPlanner::ListOffers(const Group& group,
                                                          std::vector<SiteBacklog>& backlogs) const {
  const UnitClass& unit_class = *group.unit_class;
  const uint32_t host_count = unit_class.needs.GetHostCount();
  std::vector<Offer> offers;
  for (size_t index = 0; index < backlogs.size(); ++index) {
    SiteBacklog& backlog = backlogs[index];
    const SiteLoad& load = backlog.site->load;
    Offer& offer =
        offers.emplace_back(&backlog, unit_class.needs.GetAmounts(job_.sites[index].cores_per_worker));
    const RangeSet held_units = group.units.Intersect(backlog.unstarted_units).Subtract(group.unleased_units);
    offer.held_count = held_units.size();
    offer.queued_units = held_units.Intersect(backlog.site->leases[LeaseState::kQueued]);
    if (!backlog.estimate.is_responsive || !unit_class.IsAllowedAt(index) ||
        group.excluded_sites.contains(index) || CountCoveringHosts(backlog.hosts, offer.amounts) < host_count)
      continue;
    for (const auto& [size, count] : backlog.hosts)
      offer.slot_count += count * size.CountFitting(offer.amounts);
    offer.slot_count =
        std::max<uint64_t>(std::min<uint64_t>(offer.slot_count, load.usable_count) / host_count, 1);
    bool lacks_store_room = false;
    if (const auto& forecast = predictor_.source_forecast()) {
      const StoreLimits& limits = forecast->store_limits[index];
      if (const auto limit = limits.find(unit_class.rank); limit != limits.end()) {
        const uint64_t storable_count = limit->second.max_reserved_size / limit->second.result_size;
        offer.slot_count = std::clamp<uint64_t>(storable_count, 1, offer.slot_count);
        lacks_store_room = load.resources.lacks_store_room && storable_count < load.usable_count;
      }
    }
    // The site has not started what it has queued, whatever seems free.
    HostCounts free_hosts =
        offer.queued_units.empty() && !lacks_store_room ? backlog.free_hosts : HostCounts();
    offer.free_count = TakeFreeResources(free_hosts, offer.amounts, host_count, offer.slot_count);
    offer.unit_seconds = EstimateSeconds(group, backlog.estimate);
    if (group.predicted_seconds && kAdmissionMargin * offer.unit_seconds > load.resources.admitted_seconds)
      offer.free_count = 0;
    offer.response_seconds = ToSeconds(timings_.GetResponseTime(load.round_trip_time));
    // What an idle site would save later than another counts as a delay.
    offer.free_seconds = ToSeconds(load.round_trip_time);
    offer.delay_seconds =
        offer.free_seconds +
        std::max({backlog.core_seconds, offer.amounts.memory_size > 0 ? backlog.memory_seconds : 0,
                  offer.amounts.gpu_count > 0 ? backlog.gpu_seconds : 0, backlog.link_seconds});
    // What starts on the free resources does not end at an even rate.
    offer.delay_seconds += offer.unit_seconds * static_cast<double>(offer.free_count) /
                           static_cast<double>(2 * offer.slot_count);
    offer.period_seconds =
        std::max(offer.unit_seconds / static_cast<double>(offer.slot_count), backlog.estimate.link_seconds);
    if (group.predicted_seconds) {
      // The first of the running units ends long before the last.
      const double running_seconds = load.resources.running_core_seconds /
                                     std::max(static_cast<double>(backlog.capacity.core_count), 1.0);
      const double share = 1 / static_cast<double>(offer.slot_count);
      offer.delay_seconds +=
          std::clamp(backlog.core_seconds, share * running_seconds, running_seconds) - offer.period_seconds;
    }
    // A unit that takes whole hosts also keeps their GPUs from the units that run nowhere else.
    double penalty_seconds = 0;
    if (offer.amounts.gpu_count == 0 && backlog.capacity.gpu_count > 0 &&
        offer.slot_count * host_count <= backlog.capacity.gpu_count)
      penalty_seconds = backlog.own_gpu_seconds;
    // At a slow site, a due unit may outlast the job.
    penalty_seconds += std::max(group.path_seconds * backlog.estimate.site_factor - finish_seconds_, 0.0);
    offer.free_seconds += penalty_seconds;
    offer.delay_seconds += penalty_seconds;
  }
  if (!unit_class.preferred_site || *unit_class.preferred_site >= offers.size()) return offers;
  const size_t preferred_index = *unit_class.preferred_site;
  const SiteRecord& preferred_site = sites_[preferred_index];
  const Offer& preferred = offers[preferred_index];
  // It has yet to connect to a new master, or has only missed a heartbeat.
  const bool is_awaited = !preferred.backlog->estimate.is_responsive && preferred.backlog->has_own_units;
  if (preferred.slot_count == 0 && (!is_awaited || preferred_site.is_retired)) return offers;
  for (Offer& offer : offers) {
    if (&offer == &preferred) continue;
    if (const std::optional<double> seconds = EstimateMoveSeconds(unit_class, &offer - offers.data());
        seconds && !is_awaited) {
      const double own_seconds = std::max(offer.backlog->own_core_seconds - offer.backlog->core_seconds, 0.0);
      const double move_seconds = kMoveCostFactor * *seconds + offer.response_seconds;
      offer.transfer_seconds = *seconds;
      const auto queue = transfer_queues_.find({preferred_index, &offer - offers.data()});
      const double wait_seconds = own_seconds + (queue != transfer_queues_.end() ? queue->second : 0);
      offer.free_seconds += wait_seconds + move_seconds;
      offer.delay_seconds += wait_seconds + move_seconds;
      offer.period_seconds = std::max(offer.period_seconds, *seconds);
      // However many workers are idle, their inputs share one link.
      if (static_cast<double>(offer.free_count) * *seconds > offer.response_seconds)
        offer.free_count = static_cast<uint64_t>(std::ceil(offer.response_seconds / *seconds));
      continue;
    }
    offer.period_seconds = INFINITY;
    offer.free_seconds = preferred.unit_seconds + ToSeconds(timings_.restart_time);
    if (is_awaited || offer.backlog->has_own_units) offer.free_count = 0;
  }
  return offers;
}

void ClassPlanner::PlanGroup(Group& group, std::vector<SiteBacklog>& backlogs, double autonomy_seconds,
                             bool is_oldest) {
  const UnitClass& unit_class = *group.unit_class;
  const uint32_t host_count = unit_class.needs.GetHostCount();
  std::vector<Offer> offers = ListOffers(group, backlogs);
  const auto count_started_within = [&](double seconds) {
    uint64_t count = 0;
    for (const Offer& offer : offers) count += offer.CountStartedWithin(seconds);
    return count;
  };
  double lower = 1e-7, upper = 1e10;
  if (count_started_within(upper) < group.units.size()) lower = upper;
  while (upper > lower * (1 + 1e-4)) {
    const double middle = std::sqrt(lower * upper);
    (count_started_within(middle) >= group.units.size() ? upper : lower) = middle;
  }
  uint64_t remaining_count = group.units.size();
  // Among equally good sites, a unit stays where it is.
  for (const auto& [seconds, is_held] :
       {std::pair(lower * (1 - 1e-4), false), {upper, true}, {upper, false}}) {
    for (Offer& offer : offers) {
      const uint64_t limit =
          std::min(offer.CountStartedWithin(seconds), is_held ? offer.held_count : UINT64_MAX);
      const uint64_t count = std::min(GetExcess(limit, offer.share), remaining_count);
      offer.share += count;
      remaining_count -= count;
    }
  }

  const bool is_default = unit_class.IsDefault();
  const bool has_one_site =
      std::ranges::count_if(offers, &Offer::slot_count) == 1 || unit_class.preferred_site;
  uint64_t idle_count = 0, lacking_count = 0;  // Of the units that sites need and cannot be leased.
  for (Offer& offer : offers) {
    SiteBacklog& backlog = *offer.backlog;
    if (offer.share == 0) continue;
    const bool is_outranked = backlog.lacking_priority > unit_class.priority;
    // A host may have more cores than workers.
    const uint64_t idle_share = std::min(
        {offer.share, offer.free_count, is_outranked ? backlog.idle_count / host_count : UINT64_MAX});
    const auto response_count = static_cast<uint64_t>(offer.response_seconds / offer.period_seconds);
    uint64_t required_count = std::min(offer.share, offer.free_count + offer.slot_count + response_count);
    if (is_outranked) {
      required_count = idle_share;
    } else if (!is_oldest) {
      required_count =
          std::min(required_count, offer.CountStartedWithin(offer.response_seconds + offer.unit_seconds));
    }
    const double advance_share = is_outranked ? 0 : has_one_site ? 1 : kClassAdvanceShare;
    const auto advance_count = static_cast<uint64_t>(advance_share * static_cast<double>(offer.share));
    const uint64_t target_count =
        std::max(required_count, std::min(advance_count, offer.CountStartedWithin(autonomy_seconds)));
    const uint64_t missing_count = GetExcess(required_count, offer.held_count);
    uint64_t count = GetExcess(target_count, offer.held_count);
    if (missing_count == 0 && count < offer.held_count / kAdvanceStepCount &&
        count < group.unleased_units.size())
      count = 0;
    // The sites work through the unit ids side by side.
    if (!has_one_site)
      count = std::min(count, std::max(missing_count, 1 + (backlog.site->saved_count + offer.held_count) /
                                                              kAdvanceStepCount));
    const uint64_t available_count = group.unleased_units.size();
    idle_count += GetExcess(idle_share, offer.held_count + available_count);
    lacking_count += GetExcess(missing_count, available_count);
    // The LeasePlanner leases the units without a class.
    if (!is_default) {
      const uint64_t leased_count = backlog.plan.leased_units.size();
      const uint64_t limit = std::max(
          GetExcess(backlog.estimate.lease_limit, leased_count),
          std::min(GetExcess(backlog.estimate.transfer_limit, leased_count), is_oldest ? missing_count : 0));
      const RangeSet units = group.unleased_units.TakeFirst(std::min(count, limit));
      backlog.plan.leased_units.Insert(units);
      if (offer.transfer_seconds > 0)
        transfer_queues_[{unit_class.preferred_site.value(), &offer - offers.data()}] +=
            static_cast<double>(units.size()) * offer.transfer_seconds;
      if (limit < std::min(missing_count, available_count)) {
        backlog.lacking_priority = backlog.lacking_priority.value_or(unit_class.priority);
        backlog.plan.lacks_urgent_units = backlog.plan.lacks_urgent_units || unit_class.priority > 0;
      }
    } else if (available_count > 0) {
      backlog.lacking_priority = backlog.lacking_priority.value_or(0);
    }

    const uint64_t started_count =
        TakeFreeResources(backlog.free_hosts, offer.amounts, host_count, idle_share);
    backlog.idle_count = GetExcess(backlog.idle_count, started_count * host_count);
    // What starts at once delays the next class half as much as a queue of it would.
    const double queued_count = static_cast<double>(offer.share) - static_cast<double>(started_count) / 2;
    const auto get_seconds = [&](uint64_t ResourceAmounts::* member) {
      return queued_count * offer.unit_seconds * host_count * static_cast<double>(offer.amounts.*member) /
             std::max(static_cast<double>(backlog.capacity.*member), 1.0);
    };
    backlog.core_seconds += get_seconds(&ResourceAmounts::core_count);
    backlog.memory_seconds += get_seconds(&ResourceAmounts::memory_size);
    backlog.gpu_seconds += get_seconds(&ResourceAmounts::gpu_count);
    backlog.link_seconds += queued_count * backlog.estimate.link_seconds;
    if (remaining_count == 0) remaining_seconds_ = std::max(remaining_seconds_, upper + offer.unit_seconds);
  }

  // A unit moves to a site that is idle, or at which it would start clearly sooner.
  for (Offer& offer : offers) {
    const bool is_unfit =
        !offer.backlog->hosts.empty() && offer.backlog->site->unfit_units.Contains(group.units.front());
    const uint64_t timely_count =
        offer.CountStartedWithin(upper + offer.unit_seconds / 2 + offer.response_seconds);
    const uint64_t urgent_count = std::min(GetExcess(offer.held_count, offer.share), idle_count);
    idle_count -= urgent_count;
    const uint64_t late_count =
        lacking_count > 0 && !is_default ? GetExcess(offer.held_count, timely_count) : 0;
    RangeSet units = offer.queued_units.TakeLast(is_unfit ? UINT64_MAX : std::max(urgent_count, late_count));
    // Free resources that a site cannot use would draw a unit back and forth.
    if (!is_unfit && !is_default) units = units.Subtract(moved_units_).Subtract(earlier_moved_units_);
    moved_units_.Insert(units);
    offer.backlog->plan.recalled_units.Insert(units);
  }
}

std::vector<ClassPlanner::SitePlan> ClassPlanner::PlanLeases(const RangeSet& unleased_units,
                                                             const std::vector<SiteEstimate>& estimates,
                                                             Duration autonomy, TimePoint now) {
  const double previous_seconds = std::exchange(remaining_seconds_, 0);
  finish_seconds_ = predictor_.source_forecast() ? predictor_.source_forecast()->remaining_seconds
                    : previous_seconds > 0       ? previous_seconds
                                                 : INFINITY;
  if (registry_.open_classes().empty()) return std::vector<SitePlan>(sites_.size());
  predictor_.TrackPaths();
  const double elapsed_seconds = ToSeconds(now - std::exchange(transfer_time_, now));
  for (auto& [sites, seconds] : transfer_queues_) seconds = std::max(seconds - elapsed_seconds, 0.0);
  if (now >= move_time_ + timings_.heartbeat_interval) {
    move_time_ = now;
    earlier_moved_units_ = std::exchange(moved_units_, {});
  }
  durations_.clear();
  std::vector<SiteBacklog> backlogs;
  for (const SiteRecord& site : sites_) {
    const uint32_t cores_per_worker = job_.sites[backlogs.size()].cores_per_worker;
    SiteBacklog& backlog = backlogs.emplace_back(&site, estimates[backlogs.size()]);
    for (const auto& [group, sum] : site.load.resources.durations) {
      durations_[group].count += sum.count;
      durations_[group].seconds += sum.seconds / backlog.estimate.site_factor;
    }
    if (!backlog.estimate.is_responsive) continue;
    backlog.unstarted_units = site.leases.units().Subtract(site.leases[LeaseState::kStarted]);
    backlog.hosts = site.load.resources.hosts;
    backlog.free_hosts = site.load.resources.free_hosts;
    backlog.idle_count = site.load.idle_count;
    // Its workers know no resources, or each has more threads than its host has cores.
    if (site.load.usable_count > 0 && CountCoveringHosts(backlog.hosts, {cores_per_worker}) == 0) {
      backlog.hosts[{cores_per_worker}] = site.load.usable_count;
      backlog.free_hosts[{cores_per_worker}] = site.load.idle_count;
    }
    for (const auto& [size, count] : backlog.hosts) backlog.capacity.Add(size, count);
  }
  std::vector<Group> groups = ListGroups(unleased_units, backlogs);
  SumOwnWork(groups, backlogs);
  for (size_t index = 0; index < sites_.size(); ++index) {
    const SiteRecord& site = sites_[index];
    const bool may_respond = site.contact == SiteContact::kConnected ||
                             (site.contact == SiteContact::kWaiting && autonomy == Duration::zero());
    backlogs[index].has_own_units =
        may_respond && !site.is_draining && std::ranges::any_of(groups, [&](const Group& group) {
          const UnitClass& unit_class = *group.unit_class;
          if (!backlogs[index].estimate.is_responsive) return unit_class.preferred_site == index;
          return unit_class.preferred_site.value_or(index) == index && unit_class.IsAllowedAt(index) &&
                 CountCoveringHosts(backlogs[index].free_hosts,
                                    unit_class.needs.GetAmounts(job_.sites[index].cores_per_worker)) >=
                     unit_class.needs.GetHostCount();
        });
  }
  size_t level_index = 0;
  for (size_t index = 0; index < groups.size(); ++index) {
    const UnitClass &unit_class = *groups[index].unit_class, &first_class = *groups[level_index].unit_class;
    if (unit_class.priority != first_class.priority || unit_class.rank != first_class.rank)
      level_index = index;
    const bool is_tied = unit_class.preferred_site || !unit_class.allowed_sites.empty();
    PlanGroup(groups[index], backlogs, ToSeconds(autonomy),
              is_tied || index < level_index + kPromptGroupCount);
  }
  std::vector<SitePlan> plans;
  plans.reserve(backlogs.size());
  for (SiteBacklog& backlog : backlogs) plans.push_back(std::move(backlog.plan));
  return plans;
}

}  // namespace metacomm
