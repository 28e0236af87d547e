#include "makespan_bound.h"

#include <algorithm>
#include <cmath>

namespace metacomm::scheduling {
namespace {

// The site must have announced itself, and the shared input must have left the master, before any unit's
// input.
double GetFirstInputStart(const JobShape& shape, const SiteShape& site) {
  return GetTransferEnd(site, site.delay, static_cast<double>(shape.shared_input_size));
}

// Returns a time before which `site` cannot have delivered `count` results of a round that starts at `start`.
double GetPipelineEnd(const JobShape& shape, const SiteShape& site, double start, uint64_t count) {
  const UnitShape& unit = shape.units.front();
  const auto input_size = static_cast<double>(unit.input_size),
             result_size = static_cast<double>(unit.result_size);
  start = std::max(start, GetFirstInputStart(shape, site));
  double end = 0;
  // The chain: `1 + inputs` inputs, then `1 + waves` executions, then `1 + results` results.
  for (const uint64_t wave_count : {uint64_t{0}, (count - 1) / site.worker_count}) {
    const auto rest = static_cast<double>(count - 1 - wave_count * site.worker_count);
    for (const double input_count : {0.0, rest}) {
      const double arrival = GetTransferEnd(site, start, (1 + input_count) * input_size) + site.delay;
      const double computed = arrival + static_cast<double>(1 + wave_count) * unit.seconds * site.slowdown;
      end =
          std::max(end, GetTransferEnd(site, computed, (1 + rest - input_count) * result_size) + site.delay);
    }
  }
  return end;
}

// Returns how many whole executions the site's workers fit between `start` and `end`, around their kills.
double CountExecutions(const JobShape& shape, const SiteShape& site, double start, double end) {
  const double seconds = shape.units.front().seconds * site.slowdown;
  const auto count_between = [&](double from, double to) {
    return std::floor(std::max(0.0, to - from) / seconds + 1e-9);
  };
  double count = site.worker_count * count_between(start, end);
  // DrawShape kills a worker at most once. Further kills are ignored, which only lowers the bound.
  std::vector<bool> was_killed(site.worker_count);
  for (const SiteShape::Kill& kill : site.kills) {
    if (was_killed[kill.worker_index]) continue;
    was_killed[kill.worker_index] = true;
    count += count_between(start, std::min(end, kill.time)) +
             count_between(std::max(start, kill.time + kRestartSeconds), end) - count_between(start, end);
  }
  return count;
}

// Returns the most results of a round that `site` can deliver by `end`.
uint64_t CountDeliverable(const JobShape& shape, const SiteShape& site, double start, double end) {
  const UnitShape& unit = shape.units.front();
  const double first_arrival = GetTransferEnd(site, std::max(start, GetFirstInputStart(shape, site)),
                                              static_cast<double>(unit.input_size)) +
                               site.delay;
  double last_sent = end - site.delay;
  if (last_sent < site.cut_end) last_sent = std::min(last_sent, site.cut_start);
  const double last_computed = last_sent - static_cast<double>(unit.result_size) / site.bytes_per_second;
  uint64_t lower = 0,
           upper = static_cast<uint64_t>(std::min(CountExecutions(shape, site, first_arrival, last_computed),
                                                  static_cast<double>(shape.GetRoundSize())));
  while (lower < upper) {
    const uint64_t middle = upper - (upper - lower) / 2;
    if (GetPipelineEnd(shape, site, start, middle) <= end) {
      lower = middle;
    } else {
      upper = middle - 1;
    }
  }
  return lower;
}

// One site in list scheduling.
struct SiteTimeline {
  struct Placement {
    double input_end, worker_end, result_end, save_time;
  };

  const SiteShape* site;
  double input_end, result_end = 0;
  std::vector<double> worker_ends;

  // A result keeps its turn on the link only if its unit takes at most `mean_seconds`, so that it delays no
  // other.
  Placement PlaceUnit(const UnitShape& unit, double mean_seconds, double round_start) const {
    const auto worker = std::ranges::min_element(worker_ends);
    const auto result_size = static_cast<double>(unit.result_size);
    const double sent =
        GetTransferEnd(*site, std::max(input_end, round_start), static_cast<double>(unit.input_size));
    double start = std::max(*worker, sent + site->delay);
    for (const SiteShape::Kill& kill : site->kills) {
      if (kill.worker_index == worker - worker_ends.begin() && start < kill.time + kRestartSeconds &&
          start + unit.seconds * site->slowdown > kill.time) {
        start = kill.time + kRestartSeconds;
      }
    }
    const double end = start + unit.seconds * site->slowdown;
    const double turn_end = GetTransferEnd(
        *site, std::max(result_end, start + std::min(unit.seconds, mean_seconds) * site->slowdown),
        result_size);
    return {sent, end, turn_end, std::max(turn_end, GetTransferEnd(*site, end, result_size)) + site->delay};
  }
};

}  // namespace

double ComputeLowerBound(const JobShape& shape) {
  double start = 0;
  for (uint64_t round = 0; round < shape.round_count; ++round) {
    double lower = 1e-6, upper = 1e12;
    while (upper > lower * (1 + 1e-7)) {
      const double middle = std::sqrt(lower * upper);
      uint64_t count = 0;
      for (const SiteShape& site : shape.sites) count += CountDeliverable(shape, site, start, start + middle);
      (count >= shape.GetRoundSize() ? upper : lower) = middle;
    }
    start += lower + kCommitSeconds;
  }
  return start;
}

double ComputePhysicalLimit(const JobShape& shape) {
  double limit = 0;
  for (size_t first = 0; first < shape.units.size(); first += shape.GetRoundSize()) {
    double work = 0, longest = 0, input_size = 0, result_size = 0;
    for (size_t unit_id = first; unit_id < first + shape.GetRoundSize(); ++unit_id) {
      const UnitShape& unit = shape.units[unit_id];
      work += unit.seconds;
      longest = std::max(longest, unit.seconds);
      input_size += static_cast<double>(unit.input_size);
      result_size += static_cast<double>(unit.result_size);
    }
    double capacity = 0, bytes_per_second = 0, slowdown = kNever;
    for (const SiteShape& site : shape.sites) {
      if (site.worker_count == 0) continue;
      capacity += site.worker_count / site.slowdown;
      bytes_per_second += site.bytes_per_second;
      slowdown = std::min(slowdown, site.slowdown);
    }
    limit +=
        std::max({work / capacity, longest * slowdown, std::max(input_size, result_size) / bytes_per_second});
  }
  return limit;
}

double ComputeListMakespan(const JobShape& shape) {
  const UnitShape mean = shape.GetMeanUnit();
  std::vector<SiteTimeline> timelines;
  for (const SiteShape& site : shape.sites) {
    if (site.worker_count > 0)
      timelines.push_back(
          {&site, GetFirstInputStart(shape, site), 0, std::vector<double>(site.worker_count)});
  }
  double round_start = 0, end = 0;
  for (size_t unit_id = 0; unit_id < shape.units.size(); ++unit_id) {
    if (unit_id % shape.GetRoundSize() == 0) round_start = end;
    const UnitShape& unit = shape.units[unit_id];
    SiteTimeline& timeline = *std::ranges::min_element(timelines, {}, [&](const SiteTimeline& candidate) {
      const bool is_lost = candidate.PlaceUnit(unit, mean.seconds, round_start).save_time == kNever;
      return is_lost ? kNever : candidate.PlaceUnit(mean, mean.seconds, round_start).save_time;
    });
    const SiteTimeline::Placement placement = timeline.PlaceUnit(unit, mean.seconds, round_start);
    timeline.input_end = placement.input_end;
    timeline.result_end = placement.result_end;
    *std::ranges::min_element(timeline.worker_ends) = placement.worker_end;
    end = std::max(end, placement.save_time + kCommitSeconds);
  }
  return end;
}

}  // namespace metacomm::scheduling
