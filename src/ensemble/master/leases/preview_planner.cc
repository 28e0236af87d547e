#include "ensemble/master/leases/preview_planner.h"

namespace metacomm {
namespace {

// For shorter units, a tail costs less than their features would.
constexpr double kMinPredictedSeconds = 0.02;
// A unit further from the end than this many per worker cannot be the tail.
constexpr uint64_t kPreviewUnitsPerWorker = 256;
constexpr uint64_t kMaxPreviewCount = 16384;
// A round waits for its preview if that takes at most this share of a unit's time.
constexpr double kPreviewWaitShare = 0.02;

}  // namespace

bool PreviewPlanner::NeedsFeatures() const {
  return planner_.EstimateCosts(job_.master_site).seconds >= kMinPredictedSeconds && predictor_.HasRoom();
}

PreviewPlanner::Plan PreviewPlanner::PlanPreview(TimePoint now) {
  uint64_t worker_count = 0;
  bool is_making_inputs = false;
  for (const SiteRecord& site : sites_) {
    worker_count += site.load.worker_count;
    is_making_inputs = is_making_inputs || site.input_request_count > 0;
  }
  if (!predictor_.HaveDurationsVaried() || job_.keeps_id_order || !NeedsFeatures()) return {};
  if (now < next_preview_time_) return {};
  RangeSet units;
  if (predictor_.IsUsable()) units = round_.unleased_units;
  units.Erase(0, round_.end_unit - std::min(round_.end_unit, kPreviewUnitsPerWorker * worker_count));
  // An earlier master has made the inputs of these. Without the running ones, the first samples would be
  // short.
  for (const SiteRecord& site : sites_) units.Insert(site.leases.units().Subtract(predictor_.known_units()));
  units = units.Subtract(predictor_.known_units()).Intersect({0, round_.end_unit});
  if (units.empty() && predictor_.IsUsable()) next_preview_time_ = now + timings_.restart_time;
  if (units.empty()) return {};
  const Duration unit_time = preview_time_ > 0s ? preview_time_ : planner_.input_production_time();
  const double seconds = static_cast<double>(units.size()) * ToSeconds(unit_time);
  const double max_wait = kPreviewWaitShare * planner_.EstimateCosts(job_.master_site).seconds;
  const bool must_wait = seconds <= max_wait &&
                         ToSeconds(now - round_.start_time) <= max_wait + ToSeconds(timings_.report_interval);
  // An input that a site needs waits for at most one preview, which is as short as the making of a lease.
  if (is_previewing_ || is_making_inputs) return {.delays_leases = must_wait};
  is_previewing_ = true;
  const uint64_t count = std::clamp<uint64_t>(timings_.queue_delay / 4 / unit_time, 1, kMaxPreviewCount);
  return {units.TakeFirst(count), must_wait};
}

void PreviewPlanner::RecordPreview(uint64_t unit_count, Duration production_time) {
  is_previewing_ = false;
  preview_time_ = std::max<Duration>(production_time / unit_count, 1ns);
}

}  // namespace metacomm
