// How a LeaseScheduler keeps its predictor and its sites supplied (docs/internals/scheduling.md).
#include "ensemble/master/leases/lease_scheduler.h"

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

bool LeaseScheduler::NeedsFeatures() const {
  return planner_.EstimateCosts(job_.master_site).seconds >= kMinPredictedSeconds && predictor_.HasRoom();
}

bool LeaseScheduler::UpdatePredictions(TimePoint now) {
  if (now >= prune_time_ + timings_.silence_timeout && !predictor_.known_units().empty()) {
    prune_time_ = now;
    predictor_.Prune(SelectWithoutOutcome(predictor_.known_units()));
  }
  const RangeSet changed_units = predictor_.UpdatePredictions();
  uint64_t worker_count = 0;
  bool is_making_inputs = false;
  for (SiteRecord& site : sites_) {
    site.repredicted_units.Insert(changed_units.Intersect(site.leases.units()));
    worker_count += site.load.worker_count;
    is_making_inputs = is_making_inputs || site.input_request_count > 0;
  }
  if (!predictor_.HaveDurationsVaried() || job_.keeps_id_order || is_paused_ || !NeedsFeatures())
    return false;
  if (now < next_preview_time_) return false;
  RangeSet units;
  if (predictor_.IsUsable()) units = unleased_units_;
  units.Erase(0, open_unit_count_ - std::min(open_unit_count_, kPreviewUnitsPerWorker * worker_count));
  // An earlier master has made the inputs of these. Without the running ones, the first samples would be
  // short.
  for (const SiteRecord& site : sites_) units.Insert(site.leases.units().Subtract(predictor_.known_units()));
  units = units.Subtract(predictor_.known_units()).Intersect({0, open_unit_count_});
  if (units.empty() && predictor_.IsUsable()) next_preview_time_ = now + timings_.restart_time;
  if (units.empty()) return false;
  const Duration unit_time = preview_time_ > 0s ? preview_time_ : planner_.input_production_time();
  const double seconds = static_cast<double>(units.size()) * ToSeconds(unit_time);
  const double max_wait = kPreviewWaitShare * planner_.EstimateCosts(job_.master_site).seconds;
  const bool must_wait = seconds <= max_wait &&
                         ToSeconds(now - round_start_time_) <= max_wait + ToSeconds(timings_.report_interval);
  // An input that a site needs waits for at most one preview, which is as short as the making of a lease.
  if (!is_previewing_ && !is_making_inputs) {
    is_previewing_ = true;
    const uint64_t count = std::clamp<uint64_t>(timings_.queue_delay / 4 / unit_time, 1, kMaxPreviewCount);
    environment_.MakeInputs({.units = units.TakeFirst(count), .needs_features = true, .is_preview = true});
  }
  return must_wait;
}

}  // namespace metacomm
