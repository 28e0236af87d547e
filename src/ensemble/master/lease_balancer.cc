#include "ensemble/master/lease_balancer.h"

#include <algorithm>
#include <cmath>

namespace metacomm {
namespace {

// Covers a recall and the new lease: two wide-area round trips, with a margin.
constexpr double kLookaheadSeconds = 1;
// A site holds this part of its fair share in advance. The rest absorbs errors in the estimates.
constexpr double kAdvanceShare = 0.8;
// Before its first unit has ended, a site gets at most this many units per worker.
constexpr double kInitialUnitsPerWorker = 64;

struct SiteModel {
  double rate = 0;
  double unit_seconds = 0;
};

// Returns the time by which the sites can together finish `unit_count` more units.
double FindFinishSeconds(std::vector<SiteModel> sites, double unit_count) {
  std::ranges::sort(sites, {}, &SiteModel::unit_seconds);
  double total_rate = 0, finish_seconds = 0;
  for (const SiteModel& site : sites) {
    if (site.rate == 0) continue;
    if (total_rate > 0 && finish_seconds <= site.unit_seconds) break;
    total_rate += site.rate;
    unit_count += site.rate * site.unit_seconds;
    finish_seconds = unit_count / total_rate;
  }
  return finish_seconds;
}

uint64_t RoundUp(double value) { return static_cast<uint64_t>(std::ceil(std::clamp(value, 0.0, 1e18))); }

}  // namespace

LeasePlan PlanLeases(const std::vector<SiteLoad>& sites, uint64_t unleased_count, Duration site_autonomy) {
  // A site without a measurement is taken to be as fast as the slowest one with a measurement.
  double assumed_seconds = 0;
  auto unit_count = static_cast<double>(unleased_count);
  for (const SiteLoad& site : sites) {
    assumed_seconds = std::max(assumed_seconds, ToSeconds(site.report->unit_time));
    unit_count += static_cast<double>(site.load);
  }
  const bool has_measurement = assumed_seconds > 0;
  if (!has_measurement) assumed_seconds = 1;

  std::vector<SiteModel> models;
  for (const SiteLoad& site : sites) {
    const SiteReport& report = *site.report;
    const bool is_measured = report.unit_time > Duration::zero();
    const double rate = is_measured ? report.rate : report.worker_count / assumed_seconds;
    models.push_back({std::isfinite(rate) && report.worker_count > 0 ? std::clamp(rate, 1e-9, 1e12) : 0,
                      is_measured ? ToSeconds(report.unit_time) : assumed_seconds});
  }
  const double finish_seconds = FindFinishSeconds(models, unit_count);

  LeasePlan plan;
  if (has_measurement && finish_seconds > 0) plan.remaining_time = FromSeconds(std::min(finish_seconds, 1e9));
  for (size_t index = 0; index < sites.size(); ++index) {
    const SiteReport& report = *sites[index].report;
    const auto [rate, unit_seconds] = models[index];
    const double fair_load = rate * std::max(0.0, finish_seconds - unit_seconds);
    const double immediate_load =
        report.idle_count + static_cast<double>(report.backlog_count) + rate * kLookaheadSeconds;
    double advance_load =
        std::min(kAdvanceShare * fair_load, rate * (ToSeconds(site_autonomy) + unit_seconds));
    if (report.unit_time == Duration::zero()) {
      advance_load = std::min(advance_load / 2, kInitialUnitsPerWorker * report.worker_count);
    }
    const uint64_t required_load = RoundUp(std::min(fair_load, immediate_load));
    plan.targets.push_back({std::max(required_load, RoundUp(advance_load)), RoundUp(fair_load),
                            sites[index].load < required_load});
  }
  return plan;
}

}  // namespace metacomm
