#include "ensemble/master/leases/site_forecast.h"

#include <cmath>

namespace metacomm {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
// A backlog of results is estimated in this many parts.
constexpr uint64_t kBacklogPartCount = 16;

// Returns how many periods of `period` seconds fit into `seconds`.
double CountPeriods(double seconds, double period) {
  return period > 0 ? std::floor(seconds / period) : std::copysign(kInfinity, seconds);
}

}  // namespace

std::optional<double> UnitCosts::PredictSeconds(const RangeSet& units) const {
  if (predictions == nullptr || units.empty()) return std::nullopt;
  const std::optional<double> prediction = predictions->FindSeconds(units.front());
  return prediction ? std::optional(*prediction * durations.site_factor) : std::nullopt;
}

SiteForecast::SiteForecast(const SiteRecord& site, const UnitCosts& costs, const SchedulerTimings& timings,
                           TimePoint now)
    : site_(&site),
      timings_(&timings),
      costs_(costs),
      // An execution that the site has not reported as ended ages only until the next report is due.
      now_(std::min(now, site.contact_time + timings.heartbeat_interval)),
      unit_seconds_(costs.seconds),
      latency_seconds_(ToSeconds(site.load.round_trip_time) / 2),
      silence_seconds_(EstimateRemainingSeconds(
          0, now - site.contact_time,
          timings.heartbeat_interval + timings.GetResponseTime(site.load.round_trip_time))),
      input_seconds_(site.input_path.GetRate().EstimateSeconds(costs.input_size, site.load.result_rate)),
      result_seconds_(site.load.result_rate.EstimateSeconds(costs.result_size, site.input_path.GetRate())),
      input_delay_(latency_seconds_ + site.input_path.EstimateDelay(site.GetUnconfirmedSize(),
                                                                    site.load.result_rate,
                                                                    site.contact_time)),
      result_delay_(ToSeconds(site.load.backlog_delay)) {
  const SiteLoad& load = site.load;
  // Hosts may have the shared files that a gateway has lost.
  if (!IsResponsive() || (load.missing_shared_size > 0 && load.running_count == 0)) return;
  std::vector<double> ready_seconds;
  ready_seconds.reserve(load.usable_count);
  for (const auto& [id, execution] : site.executions) {
    ready_seconds.push_back(EstimateRemainingTime(execution, false));
    drain_seconds_ = std::max(drain_seconds_, EstimateRemainingTime(execution, true));
  }
  drain_seconds_ = std::max(drain_seconds_, result_delay_);
  // Any other busy worker has started less than a report interval ago, and may have a batch of short units.
  const size_t busy_count = load.usable_count - std::min(load.idle_count, load.usable_count);
  const double batch_seconds =
      unit_seconds_ * static_cast<double>(load.assigned_count) / std::max<double>(load.running_count, 1);
  const double age_seconds = std::min(unit_seconds_, ToSeconds(timings.report_interval)) / 2;
  ready_seconds.resize(busy_count, std::max(batch_seconds - age_seconds, 0.0));
  std::ranges::sort(ready_seconds);
  for (const double seconds : ready_seconds) {
    if (seconds <= unit_seconds_) result_delay_ = std::max(result_delay_, seconds) + result_seconds_;
  }
  ready_seconds.insert(ready_seconds.begin(), load.usable_count - busy_count, 0);

  const auto queued_count = static_cast<double>(site.leases[LeaseState::kQueued].size());
  const double leased_count = queued_count + static_cast<double>(site.leases[LeaseState::kInTransit].size());
  double position = 0, sent_seconds = result_delay_;
  for (const double seconds : ready_seconds) {
    const double arrival_seconds =
        ++position <= queued_count ? 0 : input_delay_ + (position - leased_count) * input_seconds_;
    sent_seconds =
        std::max(sent_seconds, std::max(seconds, arrival_seconds) + unit_seconds_) + result_seconds_;
    first_save_seconds_.push_back(sent_seconds + latency_seconds_);
  }
}

double SiteForecast::EstimateRemainingTime(const SiteRecord::Execution& execution, bool is_cautious) const {
  const std::optional<double> prediction = costs_.PredictSeconds(execution.units);
  const double seconds = prediction.value_or(unit_seconds_);
  const double max_seconds = std::max(prediction.value_or(0) * costs_.durations.max_ratio,
                                      prediction && !costs_.is_first_wave ? 0 : costs_.max_seconds);
  const Duration age = now_ - execution.start_time;
  return std::max(seconds - ToSeconds(execution.checkpoint_progress + age),
                  EstimateOverdueSeconds(is_cautious ? std::max(seconds, max_seconds) : seconds, age,
                                         timings_->jitter_allowance));
}

double SiteForecast::GetFirstSaveSeconds() const {
  return first_save_seconds_.empty() ? kInfinity : first_save_seconds_.front();
}

uint64_t SiteForecast::CountSavedWithin(double seconds) const {
  if (seconds < GetFirstSaveSeconds()) return 0;
  double worker_limit = 0;
  for (const double first_seconds : first_save_seconds_) {
    if (first_seconds > seconds) break;
    worker_limit += 1 + CountPeriods(seconds - first_seconds, unit_seconds_);
  }
  const double result_limit = 1 + CountPeriods(seconds - GetFirstSaveSeconds(), result_seconds_);
  const double last_arrival_seconds = seconds - latency_seconds_ - result_seconds_ - unit_seconds_;
  const double input_limit =
      static_cast<double>(site_->leases[LeaseState::kQueued].size()) +
      std::max(0.0, static_cast<double>(site_->leases[LeaseState::kInTransit].size()) +
                        CountPeriods(last_arrival_seconds - input_delay_, input_seconds_));
  return static_cast<uint64_t>(std::min({worker_limit, result_limit, input_limit, 1e15}));
}

uint64_t SiteForecast::CountNeededFor(Duration duration) const {
  const double unit_latency =
      input_delay_ + input_seconds_ + unit_seconds_ + result_seconds_ + latency_seconds_;
  return CountSavedWithin(unit_latency + ToSeconds(duration));
}

bool SiteForecast::MayReturnPrefetchedUnits() const {
  const SiteLoad& load = site_->load;
  if (!IsResponsive() || load.assigned_count <= load.running_count) return false;
  const auto is_old = [&](const auto& entry) {
    return !entry.second.units.empty() && now_ - entry.second.start_time >= timings_->GetPrefetchReturnTime();
  };
  return std::cmp_less(std::ranges::count_if(site_->executions, is_old), load.running_count);
}

std::vector<SiteForecast::CopyEstimate> SiteForecast::EstimateCopies(uint64_t tolerated_count,
                                                                     const UnitCosts& target) const {
  const SiteRecord& site = *site_;
  if (site.contact != SiteContact::kConnected) return {{kInfinity, site.leases.units()}};
  if (!site.session) return {{0, site.leases.units()}};
  tolerated_count += site.load.worker_count;
  if (silence_seconds_ > 0 && site.leases.units().size() <= tolerated_count)
    return {{silence_seconds_, site.leases.units()}};
  // A queued unit that would be saved sooner elsewhere is recalled instead.
  std::vector<CopyEstimate> copies = {{0, site.leases[LeaseState::kQueued]}};
  const double sending_seconds = result_seconds_ + latency_seconds_;
  RangeSet requested_units = site.leases[LeaseState::kInTransit];
  // A path that has stalled gets as long as a silent site, before many units are computed twice.
  const bool may_resume = requested_units.size() > tolerated_count &&
                          now_ - site.input_path.progress_time() < timings_->silence_timeout;
  for (const SiteRecord::Transfer& transfer : site.transfers) {
    if (may_resume) break;
    const double delay = site.input_path.EstimateDelay(transfer.end_offset - site.load.received_size,
                                                       site.load.result_rate, site.contact_time);
    copies.push_back({delay + unit_seconds_ + sending_seconds, transfer.units.Intersect(requested_units)});
    requested_units.Erase(transfer.units);
  }
  copies.push_back({0, std::move(requested_units)});

  // A path that has become slow gets as long as a silent one, before many results are computed again.
  const bool may_recover = site.empty_backlog_time &&
                           now_ - *site.empty_backlog_time < timings_->silence_timeout &&
                           site.load.backlog_count > tolerated_count;
  const double backlog_seconds = may_recover ? 0 : ToSeconds(site.load.backlog_delay);
  RangeSet backlog = site.leases[LeaseState::kStarted];
  for (const auto& [id, execution] : site.executions) {
    std::optional<double> copy_seconds = target.PredictSeconds(execution.units);
    if (!costs_.are_sites_comparable)
      copy_seconds = std::max(copy_seconds, costs_.PredictSeconds(execution.units));
    const double excess_seconds = copy_seconds ? kSiteRatio * *copy_seconds - target.seconds : 0;
    double seconds = EstimateRemainingTime(execution, true);
    // An execution far beyond its estimate may be merely long, and then a faster site still ends it sooner.
    if (!costs_.is_first_wave && costs_.durations.site_factor > kSiteRatio * target.durations.site_factor) {
      const double rare_seconds = costs_.PredictSeconds(execution.units).value_or(unit_seconds_) *
                                  std::pow(costs_.durations.likely_ratio, 2);
      seconds = std::max(seconds, EstimateOverdueSeconds(rare_seconds, now_ - execution.start_time,
                                                         timings_->jitter_allowance));
    }
    copies.push_back({std::max(seconds, backlog_seconds) + sending_seconds - excess_seconds,
                      execution.units.Intersect(site.leases.units()), true});
    backlog.Erase(execution.units);
  }
  // Results are sent in about the order of their ids.
  const uint64_t total_count = backlog.size();
  // A site does not report young executions and prefetched units one by one.
  const bool may_be_running = total_count > site.load.backlog_count;
  while (!backlog.empty()) {
    const double share = static_cast<double>(backlog.size()) / static_cast<double>(total_count);
    copies.push_back(
        {share * backlog_seconds, backlog.TakeLast(1 + total_count / kBacklogPartCount), may_be_running});
  }
  return copies;
}

}  // namespace metacomm
