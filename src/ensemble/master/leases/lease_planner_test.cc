#include "ensemble/master/leases/lease_planner.h"

#include <gtest/gtest.h>

namespace metacomm {
namespace {

// With thousands of workers, a site gets only about ten leases per second.
TEST(LeasePlannerTest, LeaseOnAnUnmeasuredPathGrowsWithTheWorkers) {
  const SchedulerTimings timings;
  const TimePoint now = TimePoint() + 1h;
  std::vector<SiteRecord> sites(1, SiteRecord(timings));
  SiteRecord& site = sites[0];
  site.session = SessionId{};
  site.contact = SiteContact::kConnected;
  site.contact_time = now;
  site.load.worker_count = site.load.usable_count = site.load.idle_count = 2500;
  site.load.input_capacity = 1 << 30;
  DurationPredictor predictor(sites.size());
  LeasePlanner planner(sites, predictor, timings, false);
  planner.RecordInputs(1000, 8000, 100us);
  EXPECT_GT(planner.PlanLeases({0, 1'000'000}, {}, 1h, now)[0].leased_units.size(), 1000);
}

}  // namespace
}  // namespace metacomm
