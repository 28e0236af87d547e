#include "ensemble/master/leases/lease_planner.h"

#include <cmath>
#include <numeric>
#include <ranges>

namespace metacomm {
namespace {

// A site holds this part of its share in advance. The rest absorbs errors in the estimates of several sites.
constexpr double kAdvanceShare = 0.8;
// It gets that in this many steps, so that all sites work through the unit ids side by side. A path's window
// is also filled in this many.
constexpr uint64_t kStepCount = 16;
// Averages cover about this many units of each worker.
constexpr double kAveragingCount = 16;
// In a site's mean, the whole job's mean counts as this many units.
constexpr double kJobMeanWeight = 0.1;
// The inputs in transit on a path about which nothing is known: 2 s at 256 kb/s.
constexpr double kMinInputWindowSize = 64 << 10;
// A larger input has a lease of its own, which is sent without a copy.
constexpr double kMaxLeaseSize = 4 << 20;
// What a gateway needs for a unit besides its input.
constexpr double kUnitOverheadSize = 16;
// A request for inputs lasts until their hashes are durable, so several must share a sync.
constexpr uint32_t kMaxInputRequestCount = 8;

// A unit's duration is seldom more than this many standard errors above its prediction.
constexpr double kLikelyErrorCount = 1.6;
// A unit is due when this multiple of its likely duration remains.
constexpr double kDueFactor = 2.5;
// A slower site gets only the shortest units, up to this multiple of its share of their work.
constexpr double kSlowSiteWorkRatio = 1.7;

// With more running units per ended one, the samples are the few shortest of a first wave.
constexpr uint64_t kRunningUnitsPerSample = 3;

// In a steady state, a site is preferred to a queue unless a unit takes this many times as long there.
constexpr double kMaxLatencyRatio = 1.5;

// The resolution of a duration class, and a start.
constexpr double kDurationTolerance = 1.05;
constexpr double kMaxFinishSeconds = 1e10;

uint64_t SubtractOrZero(uint64_t left, uint64_t right) { return left - std::min(left, right); }

// Returns the least of the ascending `seconds` up to which they add up to `share` of their sum, or the last.
double FindWorkQuantile(const std::vector<double>& seconds, double share) {
  std::vector<double> sums(seconds.size());
  std::partial_sum(seconds.begin(), seconds.end(), sums.begin());
  return seconds[std::lower_bound(sums.begin(), sums.end() - 1, share * sums.back()) - sums.begin()];
}

// Returns the least time for which `count_saved_within` reaches `unit_count`.
template <typename Function>
double FindFinishSeconds(uint64_t unit_count, const Function& count_saved_within) {
  if (unit_count == 0) return 0;
  double lower = 1e-6, upper = kMaxFinishSeconds;
  while (upper > lower * (1 + 1e-6)) {
    const double middle = std::sqrt(lower * upper);
    (count_saved_within(middle) >= unit_count ? upper : lower) = middle;
  }
  return upper;
}

}  // namespace

// One site during one plan.
struct LeasePlanner::Candidate {
  const SiteRecord* site;
  SiteIndex index;
  SiteForecast forecast;
  RangeSet excluded_units;
  uint64_t unstarted_count = 0;   // Leased to it, and without a class.
  uint64_t classified_count = 0;  // Likewise, with one.
  uint64_t acceptable_count = 0;  // Of the job's unstarted units.
  uint64_t needed_count = 0;  // With fewer unstarted units, it could be idle before the next lease arrives.
  uint64_t lease_limit = 0, transfer_limit = 0;  // The latter ignores its storage.
  uint64_t share = 0;
  bool has_copied_unit = false;
  SitePlan plan;

  uint64_t GetShare(double finish_seconds) const {
    return std::min(forecast.CountSavedWithin(finish_seconds), acceptable_count);
  }

  // Returns how many units to lease now, and whether the lack justifies a recall from other sites.
  std::pair<uint64_t, bool> CountMissing(Duration autonomy, bool is_only_site) const {
    const bool holds_whole_share = is_only_site && site->is_remote;
    const double advance_share = holds_whole_share ? 1 : kAdvanceShare;
    // A site stops a copy only for a unit in its queue, so it needs one even if all executions are overdue.
    const uint64_t required_count =
        std::min(share, std::max<uint64_t>(needed_count, has_copied_unit ? 1 : 0));
    // The site holds enough for `autonomy` even just before a step.
    const uint64_t advance_count = std::min(static_cast<uint64_t>(advance_share * static_cast<double>(share)),
                                            forecast.CountNeededFor(autonomy + autonomy * 2 / kStepCount));
    const uint64_t target_count = std::max(required_count, advance_count);
    const uint64_t deficit = SubtractOrZero(target_count, unstarted_count);
    const uint64_t step_count = 1 + std::min(target_count, site->saved_count + unstarted_count) / kStepCount;
    if (unstarted_count >= required_count && deficit < step_count &&
        (!holds_whole_share || target_count < share))
      return {0, false};
    return {std::min(deficit, std::max(required_count, step_count)),
            unstarted_count < std::max(required_count, target_count / 2)};
  }

  // Returns how many units the other sites lack for the time before this one would start its next lease.
  uint64_t CountEarlierUnits(const std::vector<Candidate>& candidates) const {
    uint64_t count = 0;
    for (const Candidate& other : candidates) {
      if (&other == this || unstarted_count <= needed_count) continue;
      const double progress = static_cast<double>(unstarted_count) / static_cast<double>(share);
      count += SubtractOrZero(static_cast<uint64_t>(progress * static_cast<double>(other.share)),
                              other.unstarted_count + other.plan.leased_units.size());
    }
    return count;
  }

  // Returns those of `unleased_units` that precede a unit which the site will start before another lease can
  // arrive, as retried and returned ones do. They wait for no step.
  RangeSet SelectOvertakenUnits(const RangeSet& unleased_units) const {
    RangeSet next_units = RangeSet(site->leases[LeaseState::kQueued]).TakeFirst(needed_count);
    next_units.Insert(site->leases[LeaseState::kInTransit]);
    next_units = next_units.TakeFirst(needed_count);
    if (next_units.empty()) return {};
    return unleased_units.Intersect({0, next_units.back()})
        .Subtract(excluded_units)
        .TakeFirst(std::min({needed_count, share, lease_limit}));
  }

  // Returns the queued units that another site would save sooner, even after a recall's round trip.
  RangeSet SelectExcess(double finish_seconds, const RangeSet& ineligible_units) const {
    const uint64_t timely_count =
        forecast.CountSavedWithin(finish_seconds + ToSeconds(site->load.round_trip_time));
    return site->leases[LeaseState::kQueued]
        .Subtract(ineligible_units)
        .TakeLast(SubtractOrZero(unstarted_count, timely_count));
  }
};

LeasePlanner::LeasePlanner(const std::vector<SiteRecord>& sites, DurationPredictor& predictor,
                           const SchedulerTimings& timings, bool keeps_id_order)
    : sites_(sites),
      predictor_(predictor),
      timings_(timings),
      keeps_id_order_(keeps_id_order),
      site_unit_seconds_(sites.size()),
      assumed_unit_time_(timings.restart_time),
      max_unit_seconds_(sites.size(), INFINITY) {}

// Work anywhere ages every average, so a site that gets no units returns to the job's mean and is tried
// again.
void LeasePlanner::RecordExecutions(SiteIndex site, uint64_t count, Duration total_time) {
  if (count == 0) return;
  double worker_count = 1;
  for (const SiteRecord& record : sites_) worker_count += record.load.usable_count;
  const double span =
      kAveragingCount * std::max(unit_seconds_.GetMean(), ToSeconds(timings_.report_interval));
  const double decay = 1 / (1 + ToSeconds(total_time) / (span * worker_count));
  const auto apply_decay = [&](MovingAverage& average) {
    average = {average.count * decay, average.total * decay};
  };
  for (MovingAverage* average : {&unit_seconds_, &input_size_, &result_size_}) apply_decay(*average);
  std::ranges::for_each(site_unit_seconds_, apply_decay);
  unit_seconds_.Add(count, ToSeconds(total_time));
  site_unit_seconds_[site].Add(count, ToSeconds(total_time));
}

void LeasePlanner::RecordInputs(uint64_t count, uint64_t total_size, Duration production_time) {
  input_size_.Add(count, total_size);
  RecordProductionTime(count, production_time);
}

void LeasePlanner::RecordReturn(const RangeSet& units) {
  for (CopyGroup& group : copy_groups_) group.units.Erase(units);
}

void LeasePlanner::RecordStarts(const RangeSet& units, TimePoint now) {
  for (CopyGroup& group : copy_groups_) {
    if (!group.units.Intersect(units).empty()) group.next_copy_time = now + group.wait;
  }
}

UnitCosts LeasePlanner::EstimateCosts(SiteIndex site) const {
  const double job_seconds =
      unit_seconds_.count > 0 ? unit_seconds_.GetMean() : ToSeconds(assumed_unit_time_);
  const MovingAverage& own = site_unit_seconds_[site];
  const double seconds = (own.total + kJobMeanWeight * job_seconds) / (own.count + kJobMeanWeight);
  uint64_t worker_count = 0, running_count = 0;
  for (const SiteRecord& record : sites_) {
    worker_count += record.load.worker_count;
    running_count += record.load.running_count;
  }
  const DurationRegression& regression = predictor_.site_regression();
  // While only short units have ended, a factor below 1 may be chance.
  const double max_seconds = regression.GetMaxResidual() > 0
                                 ? regression.PredictSeconds({}) *
                                       std::max(regression.GetSiteFactor(site), 1.0) *
                                       std::exp(regression.GetMaxResidual())
                                 : 0;
  return {std::max(seconds, 1e-9),
          input_size_.GetMean(),
          result_size_.GetMean(),
          max_seconds,
          &predictor_.index(),
          DescribeDurations(site),
          predictor_.sample_count() < 2 * worker_count,
          kRunningUnitsPerSample * predictor_.sample_count() >= running_count};
}

// Returns the sites in the order in which they would save one more unit.
std::vector<LeasePlanner::Candidate> LeasePlanner::ListCandidates(TimePoint now) {
  for (const SiteRecord& site : sites_) {
    if (unit_seconds_.count > 0 || site.executions.empty()) continue;
    const SiteRecord::Execution& execution = site.executions.begin()->second;
    const Duration age = execution.checkpoint_progress + (now - execution.start_time);
    assumed_unit_time_ = std::max(assumed_unit_time_, std::min(2 * age, timings_.max_assumed_unit_time));
  }
  std::vector<Candidate> candidates;
  for (const SiteRecord& site : sites_) {
    const auto index = static_cast<SiteIndex>(candidates.size());
    Candidate& candidate = candidates.emplace_back(
        Candidate{&site, index, SiteForecast(site, EstimateCosts(index), timings_, now), site.refused_units});
    candidate.excluded_units.Insert(site.outlasting_units);
    if (!site.IsActive()) continue;
    candidate.unstarted_count = site.leases.units().size() - site.leases[LeaseState::kStarted].size();
    if (!classified_units_.empty()) {
      candidate.classified_count =
          site.leases.units().Subtract(site.leases[LeaseState::kStarted]).Intersect(classified_units_).size();
      candidate.unstarted_count -= candidate.classified_count;
    }
    candidate.needed_count = std::max<uint64_t>(
        candidate.forecast.CountNeededFor(timings_.GetResponseTime(site.load.round_trip_time)),
        site.load.idle_count);
    candidate.has_copied_unit =
        candidate.needed_count == 0 && std::ranges::any_of(copy_groups_, [&](const CopyGroup& group) {
          return !group.units.Intersect(site.leases.units()).empty();
        });
  }
  std::ranges::stable_sort(
      candidates, {}, [](const Candidate& candidate) { return candidate.forecast.GetFirstSaveSeconds(); });
  ExcludeAvoidedUnits(candidates);
  return candidates;
}

uint64_t LeasePlanner::CountUnitsPerLease() const {
  return static_cast<uint64_t>(std::ceil(kMaxLeaseSize / (input_size_.GetMean() + kUnitOverheadSize)));
}

Duration LeasePlanner::GetPromptTransferTime(const SiteRecord& site) const {
  return site.load.round_trip_time +
         FromSeconds(GetWindowScale(site) * ToSeconds(timings_.jitter_allowance) / 2);
}

// Bounds a plan's leases by the path's window, the site's storage, and the time that other sites wait for
// make_input. However rare plans are, they can fill the window and keep make_input busy.
void LeasePlanner::ApplyInputLimits(Candidate& candidate) const {
  const SiteRecord& site = *candidate.site;
  const double scale = GetWindowScale(site);
  const Duration latency = timings_.GetResponseTime(site.load.round_trip_time, scale);
  const double window_size = std::max(scale * kMinInputWindowSize, site.input_path.GetWindowSize(latency));
  const double unit_size = input_size_.GetMean() + kUnitOverheadSize;
  // A site can use no input of a lease until all have arrived, so it gets only a few times what the path has
  // carried in a plan's interval. Many workers get more, since they wait for the window to grow.
  const double interval_size = std::max(2 * window_size * ToSeconds(plan_interval_) / ToSeconds(latency),
                                        site.load.usable_count * kUnitOverheadSize);
  const double max_size =
      kMaxLeaseSize * static_cast<double>(std::clamp<int64_t>(plan_interval_ / timings_.queue_delay, 1,
                                                              kMaxInputRequestCount));
  const double plan_size =
      std::min(std::clamp(interval_size, window_size / kStepCount, window_size / 2), max_size);
  const double request_size = std::min(plan_size, kMaxLeaseSize);
  // Inputs that exceed the window fill the path only if a second one is on its way.
  const bool has_room =
      static_cast<double>(site.GetUnconfirmedSize()) +
              site.input_request_count * std::max(request_size, unit_size) <=
          window_size / 2 ||
      (site.input_path.GetRate().is_capacity && site.transfers.size() + site.input_request_count < 2);
  if (!has_room || site.input_request_count >= kMaxInputRequestCount) return;
  const uint64_t storage_limit =
      std::max<uint64_t>(static_cast<uint64_t>(static_cast<double>(site.load.input_capacity) / unit_size),
                         site.load.usable_count + 1);
  candidate.plan.size_limit = static_cast<uint64_t>(request_size);
  // The window grows only with the bytes that the path carries, so inputs below the overhead count as they
  // are.
  const double mean_size = input_size_.GetMean();
  const double unit_count = mean_size > 0 && mean_size < kUnitOverheadSize / 2
                                ? std::min(plan_size / mean_size, max_size / unit_size)
                                : plan_size / unit_size;
  const Duration production_time = std::max<Duration>(timings_.report_interval / kStepCount, plan_interval_);
  candidate.transfer_limit = std::min(static_cast<uint64_t>(std::ceil(unit_count)),
                                      std::max<uint64_t>(production_time / input_production_time_, 1));
  candidate.lease_limit =
      std::min(candidate.transfer_limit,
               SubtractOrZero(storage_limit + site.load.backlog_count / 2, site.leases.units().size()));
}

ClassPlanner::SiteEstimate LeasePlanner::EstimateSite(SiteIndex site, TimePoint now,
                                                      uint64_t& size_limit) const {
  const SiteRecord& record = sites_[site];
  const UnitCosts costs = EstimateCosts(site);
  Candidate candidate{&record, site, SiteForecast(record, costs, timings_, now)};
  if (record.IsActive()) ApplyInputLimits(candidate);
  size_limit = candidate.plan.size_limit;
  return {candidate.forecast.IsResponsive() && !record.is_draining,
          costs.seconds,
          costs.durations.site_factor,
          candidate.forecast.GetPathSeconds(),
          candidate.transfer_limit,
          candidate.lease_limit};
}

// A returned unit goes to a site with a healthy worker, and among equals to one that has not returned it.
void LeasePlanner::ExcludeAvoidedUnits(std::vector<Candidate>& candidates) const {
  RangeSet returned_units;
  for (const SiteRecord& site : sites_) returned_units.Insert(site.avoided_units);
  for (Candidate& candidate : candidates) {
    // It does not wait for a site whose workers hang.
    const double max_seconds =
        4 * candidate.forecast.GetFirstSaveSeconds() + ToSeconds(timings_.restart_time);
    for (const Candidate& other : candidates) {
      const auto order = other.site->load.has_healthy_worker <=> candidate.site->load.has_healthy_worker;
      if (other.forecast.GetFirstSaveSeconds() >= max_seconds || order < 0) continue;
      const RangeSet units =
          order > 0 ? returned_units : candidate.site->avoided_units.Subtract(other.site->avoided_units);
      candidate.excluded_units.Insert(units.Subtract(other.excluded_units));
    }
  }
}

DurationDirective LeasePlanner::DescribeDurations(SiteIndex site) const {
  const DurationRegression& regression = predictor_.regression();
  const double error = regression.standard_error();
  // Without predictions, the ratios apply to the mean, which exceeds the median.
  const double offset = predictor_.IsUsable() ? 0 : error * error / 2;
  const double likely_ratio =
      std::exp(std::max(kLikelyErrorCount * error - offset, 0.0)) * kDurationTolerance;
  const bool reorders = predictor_.IsUsable() && !keeps_id_order_;
  DurationDirective durations{
      .is_measured = unit_seconds_.count > 0,
      .site_factor = regression.GetSiteFactor(site),
      .likely_ratio = likely_ratio,
      .max_ratio = std::exp(std::max(regression.GetMaxResidual() - offset, 0.0)) * kDurationTolerance,
      .due_seconds = reorders ? work_seconds_ / (kDueFactor * likely_ratio * likely_ratio) : INFINITY,
      .max_seconds = max_unit_seconds_[site],
      .finish_seconds = finish_seconds_};
  const std::optional<SourceForecast>& forecast = predictor_.source_forecast();
  if (!forecast) return durations;
  if (site < forecast->site_factors.size()) durations.site_factor = forecast->site_factors[site];
  if (!keeps_id_order_) durations.due_seconds = forecast->due_seconds;
  double max_ratio = 0;
  for (const auto& [rank, estimates] : forecast->ranks) {
    if (estimates.likely_ratio > 0)
      durations.likely_ratios[rank] = estimates.likely_ratio * kDurationTolerance;
    max_ratio = std::max(max_ratio, estimates.max_ratio * kDurationTolerance);
  }
  if (max_ratio > 0) durations.max_ratio = max_ratio;
  return durations;
}

std::optional<double> LeasePlanner::EstimateRemainingSeconds(double work_factor) const {
  if (work_seconds_ >= kMaxFinishSeconds / 2) return std::nullopt;
  return std::max(work_factor * work_seconds_, drain_seconds_);
}

std::optional<double> LeasePlanner::PredictUnitSeconds(SiteIndex site) const {
  if (!predicted_seconds_) return std::nullopt;
  return *predicted_seconds_ * predictor_.regression().GetSiteFactor(site);
}

// Estimates the end of the open units, and from that the longest unit that each site should run.
void LeasePlanner::UpdateOutlook(const std::vector<Candidate>& candidates, const RangeSet& unleased_units,
                                 const RangeSet& unstarted_units, double finish_seconds) {
  const std::vector<double> sample = predictor_.SamplePredictions(unstarted_units);
  const double error = predictor_.regression().standard_error();
  predicted_seconds_.reset();
  // The regression predicts the median.
  if (!sample.empty())
    predicted_seconds_ = std::reduce(sample.begin(), sample.end()) / static_cast<double>(sample.size()) *
                         std::exp(error * error / 2);
  uint64_t absent_count = 0;
  double predicted_rate = 0, rate = 0, min_factor = INFINITY, max_limit = 0;
  drain_seconds_ = 0;
  for (const Candidate& candidate : candidates) {
    if (!candidate.forecast.IsResponsive()) absent_count += candidate.site->leases.units().size();
    drain_seconds_ = std::max(drain_seconds_, candidate.forecast.GetDrainSeconds());
    if (!std::isfinite(candidate.forecast.GetFirstSaveSeconds())) continue;
    const UnitCosts& costs = candidate.forecast.costs();
    rate += candidate.site->load.usable_count / costs.seconds;
    predicted_rate +=
        candidate.site->load.usable_count / PredictUnitSeconds(candidate.index).value_or(costs.seconds);
    min_factor = std::min(min_factor, costs.durations.site_factor);
    max_limit = std::max(max_limit, ToSeconds(candidate.site->load.time_limit) / costs.durations.site_factor);
  }
  work_seconds_ = absent_count == 0
                      ? finish_seconds
                      : FindFinishSeconds(unstarted_units.size() + absent_count, [&](double seconds) {
                          uint64_t count = 0;
                          for (const Candidate& candidate : candidates)
                            count += candidate.forecast.CountSavedWithin(seconds);
                          return count;
                        });
  if (rate > 0 && work_seconds_ < kMaxFinishSeconds / 2) work_seconds_ *= rate / predicted_rate;
  if (!predictor_.IsUsable()) return;
  const RangeSet longest_unit = predictor_.index().SelectLongest(unleased_units, 0, INFINITY, 1);
  const double longest_seconds =
      longest_unit.empty() || rate == 0
          ? 0
          : min_factor * predictor_.index().FindSeconds(longest_unit.front()).value();
  drain_seconds_ = std::max(drain_seconds_, longest_seconds);
  for (const Candidate& candidate : candidates) {
    const double factor = candidate.forecast.costs().durations.site_factor;
    const double limit = ToSeconds(candidate.site->load.time_limit);
    double& seconds = max_unit_seconds_[candidate.index];
    seconds = limit > 0 && kSiteRatio * limit / factor < max_limit && !candidate.site->load.has_checkpoints &&
                      candidate.site->load.time_limit != Duration::max()
                  ? limit
                  : INFINITY;
    if (factor <= kSiteRatio * min_factor || keeps_id_order_ || sample.empty()) continue;
    // The error of a prediction grows with the unit and with the site's factor.
    double capacity = 0, slow_capacity = 0;
    for (const Candidate& other : candidates) {
      if (!std::isfinite(other.forecast.GetFirstSaveSeconds())) continue;
      const double other_factor = other.forecast.costs().durations.site_factor;
      capacity += other.site->load.usable_count / other_factor;
      if (kSiteRatio * other_factor > factor) slow_capacity += other.site->load.usable_count / other_factor;
    }
    const double short_seconds = FindWorkQuantile(sample, kSlowSiteWorkRatio * slow_capacity / capacity);
    seconds = std::min(seconds, std::max(short_seconds * factor * kDurationTolerance,
                                         DescribeDurations(candidate.index).due_seconds));
  }
}

// Returns the longest units that must start before their turn, at most one for each worker, so that the sites
// take them in turns.
RangeSet LeasePlanner::SelectDueUnits(const Candidate& candidate, const RangeSet& unleased_units) {
  const DurationDirective durations = DescribeDurations(candidate.index);
  if (!std::isfinite(durations.due_seconds)) return {};
  const uint64_t count = std::min({SubtractOrZero(candidate.share, candidate.unstarted_count),
                                   candidate.lease_limit, uint64_t{candidate.site->load.usable_count}});
  return predictor_.index()
      .SelectLongest(unleased_units, durations.due_seconds / durations.site_factor,
                     durations.max_seconds / durations.site_factor, count)
      .Subtract(candidate.excluded_units);
}

// In a steady state the number of open units is fixed, so each one that waits in a queue leaves a worker
// idle, although the near site may be forecast to save it sooner. Has no effect if units remain.
void LeasePlanner::ShareAmongIdleWorkers(std::vector<Candidate>& candidates, uint64_t unleased_count) {
  const auto get_latency = [](const Candidate& candidate) {
    return std::isfinite(candidate.forecast.GetFirstSaveSeconds())
               ? candidate.forecast.costs().seconds + ToSeconds(candidate.site->load.round_trip_time)
               : INFINITY;
  };
  const double max_latency =
      kMaxLatencyRatio * std::ranges::min(candidates | std::views::transform(get_latency));
  std::vector<uint64_t> counts(candidates.size());
  // Each worker gets a unit first. Further ones cover the round trips, which all sites lack alike.
  for (const double round_trip_count : {0.0, 0.5, 1.0, 1.5, 2.0}) {
    for (size_t index = 0; index < candidates.size(); ++index) {
      const Candidate& candidate = candidates[index];
      const SiteRecord& site = *candidate.site;
      if (!site.IsActive() || get_latency(candidate) >= max_latency || !candidate.excluded_units.empty())
        continue;
      const double transit_share =
          round_trip_count * ToSeconds(site.load.round_trip_time) / candidate.forecast.costs().seconds;
      const auto capacity =
          static_cast<uint64_t>(site.load.usable_count * (1 + std::min(transit_share, 1.0)));
      const uint64_t count =
          std::min(SubtractOrZero(capacity, site.leases.units().size() + counts[index]), unleased_count);
      counts[index] += count;
      unleased_count -= count;
    }
  }
  for (size_t index = 0; index < candidates.size() && unleased_count == 0; ++index) {
    Candidate& candidate = candidates[index];
    candidate.share = candidate.unstarted_count + counts[index];
    candidate.needed_count = std::max(candidate.needed_count, candidate.share);
  }
}

std::vector<LeasePlanner::SitePlan> LeasePlanner::PlanLeases(RangeSet unleased_units,
                                                             const RangeSet& noncopyable_units,
                                                             Duration autonomy, TimePoint now,
                                                             bool is_steady_state) {
  std::vector<Candidate> candidates = ListCandidates(now);
  RangeSet unstarted_units = unleased_units;
  for (const Candidate& candidate : candidates) {
    if (!candidate.forecast.IsResponsive()) continue;
    unstarted_units.Insert(candidate.site->leases[LeaseState::kInTransit]);
    unstarted_units.Insert(candidate.site->leases[LeaseState::kQueued]);
  }
  const RangeSet unstarted_classified_units = unstarted_units.Intersect(classified_units_);
  unstarted_units.Erase(classified_units_);
  unleased_units.Erase(classified_units_);
  RangeSet restricted_units;
  for (Candidate& candidate : candidates) {
    candidate.acceptable_count =
        unstarted_units.size() - unstarted_units.Intersect(candidate.excluded_units).size();
    restricted_units.Insert(unleased_units.Intersect(candidate.excluded_units));
  }
  // If each unit goes where it would be saved soonest, the last one is saved at this time.
  const double finish_seconds = FindFinishSeconds(unstarted_units.size(), [&](double seconds) {
    uint64_t count = 0;
    for (const Candidate& candidate : candidates) count += candidate.GetShare(seconds);
    return count;
  });

  finish_seconds_ = std::min(finish_seconds, ToSeconds(autonomy));
  // What is queued on a path cannot be recalled, so the windows shrink before the end of a round.
  const double queue_seconds = unstarted_units.empty() ? INFINITY : finish_seconds / 4;
  window_scale_ =
      std::clamp(queue_seconds, ToSeconds(timings_.queue_delay), ToSeconds(timings_.jitter_allowance)) /
      ToSeconds(timings_.jitter_allowance);

  UpdateOutlook(candidates, unleased_units, unstarted_units, finish_seconds);
  for (Candidate& candidate : candidates) candidate.share = candidate.GetShare(finish_seconds);
  if (is_steady_state) ShareAmongIdleWorkers(candidates, unleased_units.size());
  const auto has_had_workers = [](const SiteRecord& site) { return site.max_worker_count > 0; };
  const bool is_only_site = std::ranges::count_if(sites_, has_had_workers) == 1;
  Candidate* short_candidate = nullptr;
  for (Candidate& candidate : candidates) {
    if (candidate.site->IsActive()) ApplyInputLimits(candidate);

    // Units that other sites cannot take come first, even if the site must then give back others.
    RangeSet available_units = restricted_units.Intersect(unleased_units).Subtract(candidate.excluded_units);
    if (available_units.empty()) available_units = SelectDueUnits(candidate, unleased_units);
    auto [count, is_short] = available_units.empty() ? candidate.CountMissing(autonomy, is_only_site)
                                                     : std::pair(candidate.share, false);
    // A site gets units of a lower priority only once these are all leased, since it would start them
    // whenever a lease is late.
    if (has_lower_priority_) {
      const uint64_t target_count = std::min(candidate.share, candidate.forecast.CountNeededFor(autonomy));
      const uint64_t step_count = target_count < candidate.share ? target_count / kStepCount : 0;
      if (candidate.unstarted_count < target_count - step_count)
        count = std::max(count, target_count - candidate.unstarted_count);
    }
    if (count == 0) {
      available_units = candidate.SelectOvertakenUnits(unleased_units);
      count = available_units.size();
    }
    if (count == 0) continue;
    if (available_units.empty()) {
      available_units = unleased_units.Subtract(candidate.excluded_units);
      available_units.TakeFirst(
          std::min(candidate.CountEarlierUnits(candidates), SubtractOrZero(available_units.size(), count)));
    }
    if (available_units.empty() && is_short && short_candidate == nullptr) short_candidate = &candidate;
    // Its capacity would not otherwise be idle.
    if (!available_units.empty()) candidate.needed_count = 0;
    const RangeSet& units = candidate.plan.leased_units =
        available_units.TakeFirst(std::min(count, candidate.lease_limit));
    unleased_units.Erase(units);
    // A copy of a last attempt may exceed max_attempts, so it waits like a further copy.
    for (const SiteRecord& site : sites_)
      RecordCopies(units.Intersect(site.avoided_units), candidate.index, now);
  }

  bool is_recalling = false;
  for (Candidate& candidate : candidates) {
    if (short_candidate == nullptr || !candidate.forecast.IsResponsive()) continue;
    short_candidate->excluded_units.Insert(classified_units_);
    candidate.plan.recalled_units = candidate.SelectExcess(finish_seconds, short_candidate->excluded_units);
    is_recalling = is_recalling || !candidate.plan.recalled_units.empty();
  }
  unstarted_units.Insert(unstarted_classified_units);
  for (Candidate& candidate : candidates) {
    candidate.unstarted_count += candidate.classified_count;
    candidate.excluded_units.Erase(classified_units_);
    candidate.excluded_units.Insert(candidate.site->unfit_units);
  }
  if (!is_recalling) PlanCopies(candidates, noncopyable_units, std::move(unstarted_units), now);

  std::vector<SitePlan> plans(sites_.size());
  for (Candidate& candidate : candidates) plans[candidate.index] = std::move(candidate.plan);
  return plans;
}

void LeasePlanner::PlanCopiesOfUnreachableSites(Candidate& candidate, const RangeSet& ineligible_units,
                                                TimePoint now) {
  const SiteRecord& site = *candidate.site;
  if (!candidate.forecast.IsResponsive() || site.load.has_unobserved_workers) return;
  RangeSet units;
  for (const SiteRecord& other : sites_) {
    if (other.contact != SiteContact::kConnected) units.Insert(other.leases.units());
  }
  for (const SiteRecord& other : sites_) {
    if (other.contact == SiteContact::kConnected) units.Erase(other.leases.units());
  }
  // They last until the next lease, or the worker would start the stopped copy again.
  const double wave_count =
      ToSeconds(timings_.GetResponseTime(site.load.round_trip_time)) / candidate.forecast.costs().seconds;
  const auto count = static_cast<uint64_t>(site.load.usable_count * (2 + wave_count));
  units = units.Subtract(ineligible_units)
              .Subtract(candidate.excluded_units)
              .TakeLast(std::min(SubtractOrZero(count, candidate.unstarted_count), candidate.lease_limit));
  if (units.empty()) return;
  RecordCopies(units, candidate.index, now);
  candidate.plan.leased_units = std::move(units);
  candidate.plan.kind = LeaseKind::kCopy;
}

void LeasePlanner::PlanCopies(std::vector<Candidate>& candidates, RangeSet ineligible_units,
                              RangeSet unstarted_units, TimePoint now) {
  const auto count_idle = [](const Candidate& candidate) {
    return std::min(SubtractOrZero(candidate.needed_count, candidate.unstarted_count), candidate.lease_limit);
  };
  // A site whose executions are all overdue may stop a copy for the units of an unreachable one.
  for (Candidate& candidate : candidates) {
    if (!candidate.has_copied_unit || !candidate.plan.leased_units.empty()) continue;
    PlanCopiesOfUnreachableSites(candidate, ineligible_units, now);
    ineligible_units.Insert(candidate.plan.leased_units);
  }
  const auto first_idle = std::ranges::find_if(candidates, count_idle);
  if (first_idle == candidates.end()) return;
  const double allowance = ToSeconds(timings_.jitter_allowance);
  std::vector<SiteForecast::CopyEstimate> late_copies;
  RangeSet leased_units, delayed_units;
  // A short delay may cost one copy for each worker and 0.5% of the work so far, but no further copy of a
  // unit.
  uint64_t tolerated_count = 0;
  for (const SiteRecord& site : sites_) tolerated_count += site.load.worker_count + site.saved_count / 200;
  // No running unit is copied while one that the idle site could run has never started.
  for (const CopyGroup& group : copy_groups_) unstarted_units.Erase(group.units);
  // Prefetched units have not started either, but a site reports only their number.
  const bool awaits_prefetched_units = std::ranges::any_of(
      candidates, [](const Candidate& candidate) { return candidate.forecast.MayReturnPrefetchedUnits(); });
  const auto may_copy_running = [&](const Candidate& idle) {
    return !awaits_prefetched_units &&
           unstarted_units.Subtract(idle.excluded_units).Subtract(idle.site->leases.units()).empty();
  };
  const bool copies_running_units = may_copy_running(*first_idle);
  for (const Candidate& candidate : candidates) {
    leased_units.Insert(candidate.site->leases.units());
    if (candidate.site->IsActive() &&
        (!candidate.forecast.IsResponsive() || now < candidate.site->catch_up_time))
      delayed_units.Insert(candidate.site->leases.units());
    for (SiteForecast::CopyEstimate& copy :
         candidate.forecast.EstimateCopies(tolerated_count, first_idle->forecast.costs())) {
      if (copy.save_seconds > first_idle->forecast.GetFirstSaveSeconds() + allowance &&
          (!copy.is_running || copies_running_units)) {
        late_copies.push_back(std::move(copy));
      } else {
        ineligible_units.Insert(copy.units);
      }
    }
  }
  std::erase_if(copy_groups_, [&](CopyGroup& group) {
    group.units = group.units.Intersect(leased_units);
    ineligible_units.Insert(now < group.next_copy_time ? group.units : group.units.Intersect(delayed_units));
    return group.units.empty();
  });
  // A unit is as late as its earliest copy.
  std::ranges::stable_sort(late_copies, {}, &SiteForecast::CopyEstimate::save_seconds);
  for (SiteForecast::CopyEstimate& copy : late_copies) {
    copy.units.Erase(ineligible_units);
    ineligible_units.Insert(copy.units);
  }

  for (Candidate& candidate : candidates) {
    // No fence could keep its executions from the files of the originals.
    if (candidate.site->load.has_unobserved_workers) continue;
    const bool skips_running_units = count_idle(candidate) > 0 && !may_copy_running(candidate);
    // A late lease or site may yet start its units. Those in a queue are recalled once they are late.
    const bool awaits_recall =
        skips_running_units && std::ranges::any_of(candidates, [&](const Candidate& other) {
          return &other != &candidate && other.forecast.IsResponsive() &&
                 !other.site->leases[LeaseState::kQueued]
                      .Intersect(unstarted_units)
                      .Subtract(candidate.excluded_units)
                      .empty();
        });
    RangeSet units;
    for (auto copy = late_copies.rbegin(); copy != late_copies.rend() && units.size() < count_idle(candidate);
         ++copy) {
      if (copy->units.empty() || (copy->is_running && skips_running_units)) continue;
      if (awaits_recall && std::isfinite(copy->save_seconds)) break;
      const uint64_t sooner_count = SubtractOrZero(
          candidate.forecast.CountSavedWithin(copy->save_seconds - allowance), candidate.unstarted_count);
      const uint64_t count = SubtractOrZero(std::min(sooner_count, count_idle(candidate)), units.size());
      if (count == 0) break;
      // A site works upward, so its last units are the least likely to have been computed.
      const RangeSet copied_units = copy->units.Subtract(candidate.site->refused_units)
                                        .Subtract(candidate.site->outlasting_units)
                                        .Subtract(candidate.site->unfit_units)
                                        .TakeLast(count);
      copy->units.Erase(copied_units);
      units.Insert(copied_units);
    }
    if (units.empty()) continue;
    RecordCopies(units, candidate.index, now);
    candidate.plan.leased_units = std::move(units);
    candidate.plan.kind = LeaseKind::kCopy;
  }
}

// Each further copy of a unit waits twice as long.
void LeasePlanner::RecordCopies(const RangeSet& units, SiteIndex site, TimePoint now) {
  if (units.empty()) return;
  const double wait_seconds = EstimateCosts(site).seconds + ToSeconds(timings_.jitter_allowance);
  std::vector<CopyGroup> groups = {{units, 1}};
  for (CopyGroup& group : copy_groups_) {
    RangeSet copied_units = group.units.Intersect(units);
    if (copied_units.empty()) continue;
    group.units.Erase(copied_units);
    groups.front().units.Erase(copied_units);
    groups.push_back({std::move(copied_units), group.copy_count + 1});
  }
  for (CopyGroup& group : groups) {
    group.wait = FromSeconds(std::min(std::ldexp(wait_seconds, group.copy_count), 1e9));
    group.next_copy_time = now + group.wait;
    copy_groups_.push_back(std::move(group));
  }
}

}  // namespace metacomm
