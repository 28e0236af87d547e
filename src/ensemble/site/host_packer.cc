#include "ensemble/site/host_packer.h"

#include <cmath>
#include <ranges>

namespace metacomm {
namespace {

// A pass takes about a fifth of this for each worker, class and host that it visits.
constexpr Duration kIntervalPerStep = 250ns;
constexpr size_t kMaxReservingEntryCount = 16;
constexpr uint64_t kMaxDueUnitCount = 32;
constexpr size_t kMaxGapRoundCount = 4;
// A class whose first unit is too long for a host offers this many further ones.
constexpr uint64_t kBackfillUnitCount = 128;
// A unit is due when this multiple of its duration remains of an allocation.
constexpr double kTimeLimitDueFactor = 2.5;
// A due unit that takes more than this part of the time limit precedes even larger units.
constexpr double kLongUnitDivisor = 3.5;
// So does a member of a study whose path is this multiple of the length from which units are due.
constexpr double kCriticalDueFactor = 1.5;
// Due units do not overtake a higher rank whose queue takes the site less than this part of that length.
constexpr double kShortQueueDivisor = 16;
// In workers: the share of the site that a unit counts for while the store limits its class.
constexpr double kStoreLimitedShare = 1.5;
constexpr size_t kMaxFreeGroupCount = 32;
// In multiples of the longest mean duration. After the first without a start, nothing is backfilled into a
// class's reservation; after the second, the class precedes all others of its priority.
constexpr double kBackfillWaitFactor = 3, kPromotionWaitFactor = 16;
// A class reserves at most this part of the hosts against units of the same priority.
constexpr size_t kReservedHostDivisor = 4;
// The mean duration of a group covers about this many units of each worker.
constexpr double kAveragedUnitsPerWorker = 16;

}  // namespace

using enum UnitState;

// Waiting units of one class and state.
struct HostPacker::Entry {
  UnitClass unit_class;
  UnitState source = kQueued;
  RangeSet units;  // Empty for all queued units of the class.
  ResourceAmounts amounts;
  double seconds = 0;  // Predicted for the first unit.
  double wait_ratio = 0;
  double due_seconds = 0;  // Nonzero for a long unit that runs before its turn.
  double dominant_share = 0;
  uint64_t first_unit = 0;
  double likely_seconds = 0;
};

ResourceAmounts HostPacker::Host::GetFree() const {
  ResourceAmounts free = size;
  free.Subtract(used);
  return free;
}

// A site may have more workers than cores. All of them run while no unit declares its cores.
bool HostPacker::Host::CanStart(const ResourceNeeds& needs, const ResourceAmounts& amounts) const {
  ResourceAmounts free = GetFree();
  if (needs.core_count == 0 && !has_declared_cores) free.core_count = amounts.core_count;
  return free.Covers(amounts);
}

void HostPacker::SurveyHosts() {
  hosts_.clear();
  host_indices_.clear();
  open_hosts_.clear();
  prefetching_workers_.clear();
  capacity_ = {};
  auto entry = host_indices_.end();  // Of the previous worker's host.
  pool_.ForEachWorker([&](Worker& worker) {
    const HostDescription& description = worker.host_description;
    if (entry == host_indices_.end() || entry->first != description.id)
      entry = host_indices_.try_emplace(description.id, hosts_.size()).first;
    if (entry->second == hosts_.size())
      hosts_.emplace_back().busy_workers.reserve(
          std::min<uint64_t>(description.size.core_count, kMaxCoreCount));
    Host& host = hosts_[entry->second];
    if (description.size.core_count == 0) {
      host.size.core_count += worker.connection ? cores_per_worker_ : 0;
    } else {
      host.size = description.size;
    }
    if (worker.leader && !worker.is_invited) {
      const Worker* leader = pool_.FindWorker(*worker.leader);
      if (leader == nullptr || leader->units.empty() || leader->assignment_time != worker.assignment_time)
        worker.leader.reset();
    }
    const bool is_usable = pool_.IsAvailable(worker) && !pool_.IsOpen(*worker.breaker);
    if (is_usable) host.usable_worker = &worker;
    if (!worker.units.empty() || worker.leader) {
      host.used.Add(GetAmounts(worker));
      host.has_declared_cores = host.has_declared_cores || (worker.needs && worker.needs->core_count > 0);
      host.busy_workers.push_back(&worker);
      if (is_usable && worker.requested_count > 0 && !worker.leader) prefetching_workers_.push_back(&worker);
    } else if (is_usable && worker.requested_count > 0) {
      host.idle_workers.push_back(&worker);
    }
  });
  for (Host& host : hosts_) {
    if (host.usable_worker == nullptr) continue;
    capacity_.Add(host.size);
    if (host.idle_workers.empty() || !host.CanStart({}, {1})) continue;
    open_hosts_.push_back(&host);
    // A worker's next success confirms its failures. Otherwise the latest to end has the caches and the GPU.
    std::ranges::sort(host.idle_workers, {}, [](const Worker* worker) {
      return std::tuple(!worker->breaker->unconfirmed_failures.empty(), worker->start_time, worker->id);
    });
  }
  step_count_ = pool_.workers().size();
}

void HostPacker::RecordSuccesses(const Worker& worker, uint32_t count, Duration total_time) {
  if (!worker.duration_group) return;
  DurationSum& sum = durations_[*worker.duration_group];
  const double decay =
      1 / (1 + count / (kAveragedUnitsPerWorker * static_cast<double>(pool_.workers().size())));
  sum = {sum.count * decay + count, sum.seconds * decay + ToSeconds(total_time)};
}

// Returns 0 if no such unit has ended.
double HostPacker::PredictSeconds(const UnitClass& unit_class, uint64_t unit_id) const {
  const auto sum = durations_.find(DurationGroup::Of(unit_class));
  return selector_.FindPrediction(unit_id).value_or(
      sum != durations_.end() ? sum->second.seconds / sum->second.count : 0);
}

// A unit that is late is expected to go on for a part of its age.
double HostPacker::EstimateRemainingSeconds(const Worker& worker, TimePoint now) const {
  const double age = ToSeconds(now - worker.start_time + worker.checkpoint_progress);
  const double error_share =
      worker.duration_group ? std::min(selector_.GetLikelyRatio(worker.duration_group->rank) - 1, 1.0) : 1;
  return std::max(worker.predicted_seconds - age, error_share * age / 4);
}

void HostPacker::UpdateEnds(Host& host, TimePoint now) {
  if (host.ends.size() == host.busy_workers.size()) return;
  step_count_ += (host.busy_workers.size() - host.ends.size()) / 2;
  host.ends.reserve(host.busy_workers.size());
  for (const Worker* worker : std::span(host.busy_workers).subspan(host.ends.size()))
    host.ends.emplace_back(EstimateRemainingSeconds(*worker, now), GetAmounts(*worker));
  std::ranges::sort(host.ends);
}

HostPacker::Entry HostPacker::MakeEntry(const UnitClass& unit_class, UnitState source, RangeSet units,
                                        uint64_t first_unit, TimePoint now) {
  const auto previous = previous_wait_times_.find(unit_class);
  const TimePoint wait_time =
      wait_times_.try_emplace(unit_class, previous != previous_wait_times_.end() ? previous->second : now)
          .first->second;
  Entry entry{unit_class,
              source,
              std::move(units),
              unit_class.needs.GetAmounts(cores_per_worker_),
              PredictSeconds(unit_class, first_unit),
              durations_.empty() ? 0 : ToSeconds(now - wait_time) / longest_mean_seconds_};
  entry.likely_seconds = entry.seconds * selector_.GetLikelyRatio(unit_class.rank);
  for (const auto member :
       {&ResourceAmounts::core_count, &ResourceAmounts::memory_size, &ResourceAmounts::gpu_count}) {
    entry.dominant_share = std::max(
        entry.dominant_share, static_cast<double>(entry.amounts.*member) * unit_class.needs.GetHostCount() /
                                  std::max(static_cast<double>(capacity_.*member), 1.0));
  }
  entry.first_unit = first_unit;
  // If the store has room for few results, such units precede those that need only a worker.
  if (const auto limit = directive_.store_limits.find(unit_class.rank);
      limit != directive_.store_limits.end()) {
    const uint64_t worker_count = pool_.workers().size();
    if (limit->second.max_reserved_size / 2 < worker_count * limit->second.result_size)
      entry.dominant_share =
          std::max(entry.dominant_share, kStoreLimitedShare / static_cast<double>(worker_count));
  }
  return entry;
}

// Towards the end of a study, all larger members are due or precede those that are. Behind them, a long
// member would delay the end, and short readers would pile up and keep their inputs in the store.
void HostPacker::PromoteSmallMembers(std::vector<Entry>& entries) const {
  // Only in a study is due_seconds a fixed part of the remaining time.
  const DurationDirective& durations = directive_.durations;
  const auto is_large = [&](const Entry& entry) { return entry.amounts.core_count > cores_per_worker_; };
  if (!IsStudy() || std::ranges::none_of(entries, is_large)) return;
  int32_t min_due_rank = INT32_MAX;
  for (const Entry& entry : entries) {
    if (entry.due_seconds > 0) min_due_rank = std::min(min_due_rank, entry.unit_class.rank);
  }
  for (Entry& entry : entries) {
    if (entry.units.empty() && entry.unit_class.rank > min_due_rank && entry.seconds > 0) {
      const auto count = static_cast<double>(state_.queued_classes().classes().at(entry.unit_class).size());
      if (kShortQueueDivisor * count * entry.dominant_share * entry.seconds < durations.due_seconds)
        entry.dominant_share += 2;
    }
    if (!entry.units.empty() && entry.due_seconds > kCriticalDueFactor * durations.due_seconds)
      entry.dominant_share += 1;
  }
}

std::vector<HostPacker::Entry> HostPacker::ListEntries(bool starts_copies, TimePoint now) {
  longest_mean_seconds_ = ToSeconds(timings_.jitter_allowance);
  for (const auto& [group, sum] : durations_)
    longest_mean_seconds_ = std::max(longest_mean_seconds_, sum.seconds / sum.count);
  std::vector<Entry> entries;
  previous_wait_times_ = std::exchange(wait_times_, {});
  const auto add_entry = [&](const UnitClass& unit_class, UnitState source, RangeSet units,
                             uint64_t first_unit) {
    entries.push_back(MakeEntry(unit_class, source, std::move(units), first_unit, now));
  };
  const auto& leases = state_.leases();
  for (const UnitState source : {kRetry, kReissued, kCopy}) {
    if (source == kCopy && (!starts_copies || !leases[kQueued].empty())) continue;
    for (const auto& [unit_class, units] : state_.classes().SplitUnits(leases[source])) {
      if (source != kRetry) {
        add_entry(unit_class, source, units, units.front());
        continue;
      }
      units.ForEach([&](uint64_t unit_id) { add_entry(unit_class, source, RangeSet::Of(unit_id), unit_id); });
    }
  }
  selector_.SelectDueUnits(kMaxDueUnitCount).ForEach([&](uint64_t unit_id) {
    add_entry(state_.classes().GetClass(unit_id), kQueued, RangeSet::Of(unit_id), unit_id);
    entries.back().due_seconds = selector_.PredictPathSeconds(unit_id);
  });
  // Before a time limit the long units go first, which leaves the short ones for the last gaps.
  double usable_seconds = 0;
  Duration time_limit{};
  for (const Host* host : open_hosts_) {
    usable_seconds = std::max(usable_seconds, selector_.GetUsableSeconds(*host->usable_worker, now));
    time_limit = std::max(time_limit, host->usable_worker->time_limit);
  }
  if (std::isfinite(usable_seconds)) {
    selector_.SelectLongestUnits(usable_seconds / kTimeLimitDueFactor, usable_seconds, kMaxDueUnitCount)
        .ForEach([&](uint64_t unit_id) {
          add_entry(state_.classes().GetClass(unit_id), kQueued, RangeSet::Of(unit_id), unit_id);
          entries.back().due_seconds = entries.back().seconds;
        });
  }
  for (const auto& [unit_class, units] : state_.queued_classes().classes()) {
    add_entry(unit_class, kQueued, {}, units.front());
    // Due units with equal paths keep the order of their ids.
    if (const double seconds = selector_.PredictPathSeconds(units.front());
        seconds >= directive_.durations.due_seconds)
      entries.back().due_seconds = seconds;
  }
  // A unit that needs much of an allocation has few chances to start.
  for (Entry& entry : entries) {
    const bool is_rare_fit = kLongUnitDivisor * entry.likely_seconds > ToSeconds(time_limit);
    if (entry.due_seconds > 0 && time_limit > 0s && is_rare_fit) entry.dominant_share += 1;
  }
  double min_due_share = INFINITY;
  for (const Entry& entry : entries) {
    if (entry.due_seconds > 0) min_due_share = std::min(min_due_share, entry.dominant_share);
  }
  PromoteSmallMembers(entries);
  // The largest units start first, because smaller ones can fill what they leave. So due units overtake
  // higher ranks, but no larger units.
  std::ranges::sort(entries, {}, [&](const Entry& entry) {
    const bool is_early = entry.due_seconds > 0 || entry.dominant_share > min_due_share;
    return std::tuple(entry.source == kCopy, -int64_t{entry.unit_class.priority},
                      entry.wait_ratio > kPromotionWaitFactor ? -entry.wait_ratio : 0, entry.source,
                      is_early ? -entry.dominant_share : 0, -entry.due_seconds,
                      -int64_t{entry.unit_class.rank}, -entry.dominant_share, entry.first_unit);
  });
  step_count_ += 16 * entries.size();
  return entries;
}

RangeSet HostPacker::SelectUnits(const Entry& entry, uint64_t count) const {
  const RangeSet& waiting_units = state_.leases()[entry.source];
  if (!entry.units.empty()) return entry.units.Intersect(waiting_units).TakeFirst(count);
  const UnitClasses& queues = state_.queued_classes().classes();
  const auto queue = queues.find(entry.unit_class);
  return queue != queues.end() ? SelectFirstUnits(queue->second, count) : RangeSet();
}

uint64_t HostPacker::CountStorableUnits(const UnitClass& unit_class) const {
  const auto entry = directive_.store_limits.find(unit_class.rank);
  if (entry == directive_.store_limits.end()) return UINT64_MAX;
  const StoreLimit& limit = entry->second;
  return (limit.max_reserved_size - std::min(reserved_store_size_, limit.max_reserved_size)) /
         std::max<uint64_t>(limit.result_size, 1);
}

void HostPacker::ReserveStore(const UnitClass& unit_class, uint64_t count) {
  const auto entry = directive_.store_limits.find(unit_class.rank);
  if (entry != directive_.store_limits.end()) reserved_store_size_ += count * entry->second.result_size;
}

bool HostPacker::IsAllowedOn(const Host& host, const Entry& entry, TimePoint now) const {
  if (host.idle_workers.empty() || !host.CanStart(entry.unit_class.needs, entry.amounts)) return false;
  // Each preemption shows that the prediction was too short.
  const uint32_t preemption_count =
      entry.source == kRetry ? state_.GetAttempts(entry.first_unit).preemption_count : 0;
  if (std::ldexp(entry.likely_seconds, static_cast<int>(preemption_count)) >
      selector_.GetUsableSeconds(*host.usable_worker, now))
    return false;
  const std::optional<Reservation>& reservation = host.reservation;
  return !reservation || reservation->spare.Covers(entry.amounts) ||
         (entry.unit_class.priority == reservation->priority && entry.seconds > 0 &&
          entry.seconds <= reservation->start_seconds);
}

template <typename Element, typename Projection>
void HostPacker::KeepOneGroup(std::vector<Element>& elements, const Entry& entry, Projection get_host) const {
  const size_t host_count = entry.unit_class.needs.GetHostCount();
  if (host_count == 1) return;
  const auto get_group = [](const Host* host) { return host->usable_worker->host_description.group_id; };
  std::map<uint64_t, size_t> sizes, counts;
  bool has_large_group = false;
  for (const Host& host : hosts_) {
    if (host.usable_worker != nullptr && host.size.Covers(entry.amounts))
      has_large_group = ++sizes[get_group(&host)] >= host_count || has_large_group;
  }
  if (!has_large_group) return;
  std::optional<uint64_t> group_id;
  for (auto element = elements.begin(); element != elements.end() && !group_id; ++element) {
    if (const uint64_t id = get_group(std::invoke(get_host, *element)); ++counts[id] == host_count)
      group_id = id;
  }
  std::erase_if(elements, [&](const Element& element) {
    return get_group(std::invoke(get_host, element)) != group_id;
  });
}

uint64_t HostPacker::StartOnHosts(const Entry& entry, std::span<Host* const> hosts, Worker& worker,
                                  uint64_t max_count, TimePoint now) {
  RangeSet units = SelectUnits(entry, std::min<uint64_t>(max_count, worker.requested_count));
  if (entry.source == kStarted) units = entry.units;
  if (units.empty()) return 0;
  const ResourceNeeds& needs = entry.unit_class.needs;
  const double seconds = PredictSeconds(entry.unit_class, units.front());
  worker.needs = needs;
  const uint64_t count = environment_.StartUnits(worker, std::move(units), entry.source, now);
  if (count == 0) return 0;
  worker.duration_group = DurationGroup::Of(entry.unit_class);
  ReserveStore(entry.unit_class, count);
  for (Host* host : hosts) {
    Worker* member = host == hosts.front() ? &worker : host->idle_workers.back();
    std::erase(host->idle_workers, member);
    host->busy_workers.push_back(member);
    host->used.Add(entry.amounts);
    host->has_declared_cores = host->has_declared_cores || needs.core_count > 0;
    if (host->reservation && (seconds == 0 || seconds > host->reservation->start_seconds ||
                              entry.unit_class.priority != host->reservation->priority))
      host->reservation->spare.Subtract(entry.amounts);
    member->predicted_seconds = seconds;
    if (member == &worker) continue;
    member->needs = needs;
    member->leader = worker.id;
    member->is_invited = false;
    member->assignment_time = now;
    pool_.SetStartTime(*member, now);
  }
  wait_times_.erase(entry.unit_class);
  return count;
}

bool HostPacker::PlaceEntry(const Entry& entry, uint64_t& startable_count, TimePoint now) {
  step_count_ += open_hosts_.size() / 8;
  std::vector<Host*> hosts;
  std::ranges::copy_if(open_hosts_, std::back_inserter(hosts),
                       [&](const Host* host) { return IsAllowedOn(*host, entry, now); });
  // The best fit leaves GPUs and whole hosts to the units that need them.
  std::ranges::sort(hosts, {}, [](const Host* host) {
    const ResourceAmounts free = host->GetFree();
    return std::tuple(free.gpu_count, free.core_count, free.memory_size, host);
  });
  KeepOneGroup(hosts, entry, std::identity());
  return PlaceOnHosts(entry, hosts, startable_count, now);
}

bool HostPacker::PlaceOnHosts(Entry entry, std::span<Host*> hosts, uint64_t& startable_count, TimePoint now) {
  const size_t host_count = entry.unit_class.needs.GetHostCount();
  const bool is_limited = entry.source == kQueued || entry.source == kCopy;
  // Near the end of the queue, no worker takes more than its share.
  const uint64_t batch_count =
      host_count > 1 ? 1
                     : std::max<uint64_t>(state_.leases()[entry.source].size() / pool_.workers().size(), 1);
  bool has_had_room = false;
  for (std::span<Host*> remaining_hosts = hosts; remaining_hosts.size() >= host_count;) {
    const RangeSet next_unit = SelectUnits(entry, 1);
    if (next_unit.empty() || (is_limited && startable_count == 0)) return false;
    // Each unit must fit a time limit or a reservation by its own duration.
    if (entry.source != kRetry) {
      entry.seconds = PredictSeconds(entry.unit_class, next_unit.front());
      entry.likely_seconds = entry.seconds * selector_.GetLikelyRatio(entry.unit_class.rank);
    }
    const uint64_t max_count = std::min(batch_count, CountStorableUnits(entry.unit_class));
    lacks_store_room_ |= max_count == 0;
    if (max_count == 0) return false;
    const std::span<Host*> group = remaining_hosts.first(host_count);
    const auto full_host =
        std::ranges::find_if(group, [&](const Host* host) { return !IsAllowedOn(*host, entry, now); });
    if (full_host != group.end()) {
      std::rotate(group.begin(), full_host, full_host + 1);
      remaining_hosts = remaining_hosts.subspan(1);
      continue;
    }
    const auto workers = group.front()->idle_workers | std::views::reverse;
    const auto worker = std::ranges::find_if(workers, [&](const Worker* candidate) {
      return entry.source != kRetry ||
             pool_.IsSuitableFor(*candidate, state_.GetAttempts(entry.first_unit), now);
    });
    const uint64_t count =
        worker == workers.end()
            ? 0
            : StartOnHosts(entry, group, **worker,
                           is_limited ? std::min(max_count, startable_count) : max_count, now);
    if (is_limited) startable_count -= count;
    if (count > 0) continue;
    has_had_room = true;
    remaining_hosts = remaining_hosts.subspan(1);
  }
  return !has_had_room && CountStorableUnits(entry.unit_class) > 0 && !SelectUnits(entry, 1).empty() &&
         (!is_limited || startable_count > 0);
}

void HostPacker::BackfillClass(const Entry& entry, uint64_t& startable_count, TimePoint now) {
  // The mixes of resource_sweep gain nothing on average (journal/basin-study-run.md).
  if (!IsStudy() || !entry.units.empty() || entry.unit_class.needs.GetHostCount() > 1) return;
  const auto has_room = [&](const Host* host) {
    return !host->idle_workers.empty() && host->CanStart(entry.unit_class.needs, entry.amounts);
  };
  if (std::ranges::none_of(open_hosts_, has_room)) return;
  std::vector<std::pair<double, uint64_t>> units;  // With their durations.
  SelectUnits(entry, kBackfillUnitCount).ForEach([&](uint64_t unit_id) {
    if (const std::optional<double> seconds = selector_.FindPrediction(unit_id))
      units.emplace_back(*seconds, unit_id);
  });
  std::ranges::sort(units);
  step_count_ += units.size() + open_hosts_.size() / 8;
  const double likely_ratio = selector_.GetLikelyRatio(entry.unit_class.rank);
  Entry single = entry;
  for (Host* host : open_hosts_) {
    while (has_room(host)) {
      const auto end = std::ranges::partition_point(units, [&](const auto& unit) {
        single.seconds = unit.first;
        single.likely_seconds = unit.first * likely_ratio;
        return IsAllowedOn(*host, single, now);
      });
      if (end == units.begin()) break;
      single.units = RangeSet::Of(std::prev(end)->second);
      PlaceOnHosts(single, {&host, 1}, startable_count, now);
      if (!SelectUnits(single, 1).empty()) return;
      units.erase(std::prev(end));
    }
  }
}

// A worker with short units keeps its resources for the next ones.
void HostPacker::PrefetchUnits(const Entry& entry, uint64_t& startable_count, TimePoint now) {
  if (entry.source != kQueued || entry.unit_class.needs.GetHostCount() > 1) return;
  step_count_ += prefetching_workers_.size();
  for (Worker* worker : prefetching_workers_) {
    if (worker->requested_count == 0 || worker->needs != entry.unit_class.needs ||
        worker->duration_group != DurationGroup::Of(entry.unit_class) ||
        entry.likely_seconds > selector_.GetUsableSeconds(*worker, now))
      continue;
    const uint64_t count =
        std::min({state_.leases()[kQueued].size() / pool_.workers().size(), uint64_t{worker->requested_count},
                  startable_count, CountStorableUnits(entry.unit_class)});
    if (RangeSet units = SelectUnits(entry, count); !units.empty()) {
      const uint64_t started_count = environment_.StartUnits(*worker, std::move(units), kQueued, now);
      startable_count -= started_count;
      ReserveStore(entry.unit_class, started_count);
      wait_times_.erase(entry.unit_class);
    }
  }
}

void HostPacker::ReserveHosts(const Entry& entry, bool precedes_others, TimePoint now) {
  const bool allows_backfill = entry.wait_ratio <= kBackfillWaitFactor;
  struct Candidate {
    double order;
    Host* host;
    Reservation reservation;
  };
  std::vector<Candidate> candidates;
  for (Host& host : hosts_) {
    if (host.usable_worker == nullptr || host.reservation || !host.size.Covers(entry.amounts)) continue;
    UpdateEnds(host, now);
    ++step_count_;
    Reservation reservation{entry.unit_class.priority, 0, host.GetFree()};
    ResourceAmounts used = host.used;
    double lacking_share = 0;
    for (const auto member :
         {&ResourceAmounts::core_count, &ResourceAmounts::memory_size, &ResourceAmounts::gpu_count}) {
      if (entry.amounts.*member > reservation.spare.*member)
        lacking_share +=
            1 - static_cast<double>(reservation.spare.*member) / static_cast<double>(entry.amounts.*member);
    }
    for (auto end = host.ends.begin(); end != host.ends.end() && !reservation.spare.Covers(entry.amounts);
         ++end) {
      used.Subtract(end->second);
      reservation = {reservation.priority, end->first, host.size};
      reservation.spare.Subtract(used);
    }
    if (reservation.start_seconds + entry.likely_seconds >
        selector_.GetUsableSeconds(*host.usable_worker, now))
      continue;
    reservation.spare.Subtract(entry.amounts);
    // Without backfill, what a reserved host lacks only shrinks, so the reservation stays there.
    candidates.push_back({allows_backfill ? reservation.start_seconds : lacking_share, &host, reservation});
  }
  std::ranges::stable_sort(candidates, {}, &Candidate::order);
  KeepOneGroup(candidates, entry, &Candidate::host);
  const size_t host_count = entry.unit_class.needs.GetHostCount();
  const size_t max_count = precedes_others
                               ? hosts_.size()
                               : std::max<size_t>(hosts_.size() / kReservedHostDivisor / host_count, 1);
  const size_t unit_count = SelectUnits(entry, std::min(max_count, candidates.size() / host_count)).size();
  for (size_t index = 0; index < unit_count * host_count; ++index) {
    Reservation& reservation = candidates[index].host->reservation.emplace(candidates[index].reservation);
    const size_t last_index = (index / host_count + 1) * host_count - 1;
    reservation.start_seconds = allows_backfill ? candidates[last_index].reservation.start_seconds : 0;
  }
}

void HostPacker::FillGaps(uint64_t& startable_count, TimePoint now) {
  std::set<double, std::greater<>> gaps;
  for (const Host* host : open_hosts_) {
    if (host->idle_workers.empty() || !host->CanStart({}, {1})) continue;
    const double seconds = std::min(selector_.GetUsableSeconds(*host->usable_worker, now),
                                    host->reservation ? host->reservation->start_seconds : INFINITY);
    if (seconds > 0 && std::isfinite(seconds)) gaps.insert(seconds);
  }
  // Each round tries the units below those of the previous one.
  double max_seconds = INFINITY;
  for (size_t round = 0; round < kMaxGapRoundCount && !gaps.empty() && startable_count > 0; ++round) {
    max_seconds = std::min(max_seconds, *gaps.begin());
    std::vector<Entry> entries;
    selector_.SelectLongestUnits(0, max_seconds, kMaxDueUnitCount).ForEach([&](uint64_t unit_id) {
      entries.push_back(
          MakeEntry(state_.classes().GetClass(unit_id), kQueued, RangeSet::Of(unit_id), unit_id, now));
      max_seconds = std::min(max_seconds, entries.back().seconds * (1 - 1e-6));
    });
    if (entries.empty()) return;
    step_count_ += 16 * entries.size();
    std::ranges::sort(entries, std::greater(), [](const Entry& entry) {
      return std::tuple(entry.unit_class.priority, entry.dominant_share, entry.seconds, ~entry.first_unit);
    });
    for (const Entry& entry : entries) PlaceEntry(entry, startable_count, now);
    if (gaps.size() > 1) gaps.erase(gaps.begin());
  }
}

// An allocation ends early once none of its hosts has a running unit, or the time for a waiting one.
void HostPacker::ReleaseExpiringHosts(const std::vector<Entry>& entries, TimePoint now) {
  std::set<uint64_t> busy_allocations;
  for (const Host& host : hosts_) {
    if (host.usable_worker != nullptr && host.usable_worker->deadline && !host.busy_workers.empty())
      busy_allocations.insert(host.usable_worker->host_description.allocation_id);
  }
  busy_allocations.erase(0);
  for (Host* host : open_hosts_) {
    if (!host->busy_workers.empty() || !host->usable_worker->deadline ||
        busy_allocations.contains(host->usable_worker->host_description.allocation_id))
      continue;
    const double usable_seconds = selector_.GetUsableSeconds(*host->usable_worker, now);
    bool is_too_late = usable_seconds < 0;
    for (const Entry& entry : entries) {
      if (!host->size.Covers(entry.amounts) || SelectUnits(entry, 1).empty()) continue;
      is_too_late = entry.likely_seconds > usable_seconds;
      if (!is_too_late) break;
    }
    if (!is_too_late) continue;
    for (Worker* worker : std::exchange(host->idle_workers, {})) environment_.ReleaseWorker(*worker);
  }
}

Duration HostPacker::PlaceUnits(uint64_t startable_count, bool starts_copies, TimePoint now) {
  SurveyHosts();
  if (hosts_.empty()) return {};
  const std::vector<Entry> entries = ListEntries(starts_copies, now);
  reserved_store_size_ = 0;
  lacks_store_room_ = false;
  for (const auto& [unit_class, units] : state_.started_classes().classes())
    ReserveStore(unit_class, units.size());
  size_t reserving_count = 0;
  bool is_blocked = false;  // For want of resources that prefetching would keep from an entry.
  for (const Entry& entry : entries) {
    std::erase_if(open_hosts_,
                  [](const Host* host) { return host->idle_workers.empty() || !host->CanStart({}, {1}); });
    if (is_blocked && open_hosts_.empty()) break;
    if (!PlaceEntry(entry, startable_count, now)) continue;
    if (!std::exchange(is_blocked, true)) PrefetchUnits(entry, startable_count, now);
    BackfillClass(entry, startable_count, now);
    if (entry.source == kCopy || open_hosts_.empty() || ++reserving_count > kMaxReservingEntryCount) continue;
    ReserveHosts(entry, entry.unit_class.priority > entries.back().unit_class.priority, now);
  }
  FillGaps(startable_count, now);
  awaits_results_ = startable_count == 0;
  ReleaseExpiringHosts(entries, now);
  return kIntervalPerStep * step_count_;
}

bool HostPacker::PlaceHealthCheck(Worker& worker, uint64_t unit_id, TimePoint now) {
  const UnitClass& unit_class = state_.classes().GetClass(unit_id);
  const Entry entry{unit_class, kStarted, RangeSet::Of(unit_id),
                    unit_class.needs.GetAmounts(cores_per_worker_)};
  std::vector<Host*> hosts = {&hosts_[host_indices_.at(worker.host_description.id)]};
  if (!hosts.front()->CanStart(unit_class.needs, entry.amounts)) return false;
  for (Host* host : open_hosts_) {
    if (hosts.size() < unit_class.needs.GetHostCount() && host != hosts.front() &&
        IsAllowedOn(*host, entry, now))
      hosts.push_back(host);
  }
  return hosts.size() == unit_class.needs.GetHostCount() && StartOnHosts(entry, hosts, worker, 1, now) > 0;
}

SiteResources HostPacker::DescribeResources(TimePoint now) const {
  SiteResources resources{.durations = durations_,
                          .admitted_seconds = 0,
                          .awaits_results = awaits_results_,
                          .lacks_store_room = lacks_store_room_};
  for (const Host& host : hosts_) {
    if (host.usable_worker == nullptr) continue;
    ++resources.hosts[host.size];
    resources.used.Add(host.used);
    resources.reserved_host_count += host.reservation.has_value();
    ResourceAmounts free = host.GetFree();
    if (const std::optional<Reservation>& reservation = host.reservation) {
      const ResourceAmounts& spare = reservation->spare;
      free = {std::min(free.core_count, spare.core_count), std::min(free.memory_size, spare.memory_size),
              std::min(free.gpu_count, spare.gpu_count)};
    }
    for (const Worker* worker : host.busy_workers) {
      resources.running_core_seconds +=
          EstimateRemainingSeconds(*worker, now) * static_cast<double>(GetAmounts(*worker).core_count);
    }
    if (host.idle_workers.empty() || free.core_count == 0) continue;
    ++resources.free_hosts[free];
    resources.admitted_seconds =
        std::max(resources.admitted_seconds, selector_.GetUsableSeconds(*host.usable_worker, now));
  }
  while (resources.free_hosts.size() > kMaxFreeGroupCount)
    resources.free_hosts.erase(resources.free_hosts.begin());
  return resources;
}

uint32_t HostPacker::CountIdleWorkers() const {
  uint64_t count = 0;
  for (const Host& host : hosts_) {
    const uint64_t free_count =
        host.has_declared_cores ? host.GetFree().core_count / cores_per_worker_ : UINT64_MAX;
    count +=
        std::min({uint64_t{host.idle_workers.size()}, free_count,
                  host.reservation ? host.reservation->spare.core_count / cores_per_worker_ : UINT64_MAX});
  }
  return count;
}

}  // namespace metacomm
