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

TEST(LeasePlannerTest, OnlySiteGetsAllUnitsThatPrecedeThoseOfALowerPriority) {
  for (const bool has_lower_priority : {false, true}) {
    const SchedulerTimings timings;
    const TimePoint now = TimePoint() + 1h;
    std::vector<SiteRecord> sites(1, SiteRecord(timings));
    SiteRecord& site = sites[0];
    site.session = SessionId{};
    site.contact = SiteContact::kConnected;
    site.contact_time = now;
    site.max_worker_count = site.load.worker_count = site.load.usable_count = site.load.idle_count = 1;
    site.load.input_capacity = 1 << 30;
    DurationPredictor predictor(sites.size());
    LeasePlanner planner(sites, predictor, timings, false);
    planner.RecordInputs(1000, 8000, 100us);
    planner.RecordExecutions(0, 10, 10s);
    planner.SetClassifiedUnits(RangeSet::Of(10), has_lower_priority);
    EXPECT_EQ(planner.PlanLeases({0, 10}, {}, 1h, now)[0].leased_units.size() == 10, has_lower_priority);
  }
}

// Site 1 may get more units than it can start, if they turn out as long as those of site 0.
TEST(LeasePlannerTest, SecondIdleSiteGetsNoCopyWhileTheFirstHasUnstartedUnits) {
  for (const LeaseState state : {LeaseState::kInTransit, LeaseState::kStarted}) {
    const SchedulerTimings timings;
    const TimePoint now = TimePoint() + 1h;
    std::vector<SiteRecord> sites(3, SiteRecord(timings));
    for (SiteRecord& site : sites) {
      site.session = SessionId{};
      site.contact = SiteContact::kConnected;
      site.contact_time = now;
      site.load.worker_count = site.load.usable_count = site.load.idle_count = 10;
      site.load.input_capacity = 1 << 30;
    }
    sites[0].load = {.worker_count = 1000, .usable_count = 1000, .running_count = 1000};
    for (uint64_t unit_id = 0; unit_id < 1000; ++unit_id)
      sites[0].executions[unit_id] = {RangeSet::Of(unit_id), "host", now - 1min};
    sites[0].leases.SetState({0, 1000}, LeaseState::kStarted);
    sites[1].leases.SetState({1000, 1005}, state);
    sites[2].load.round_trip_time = 80ms;
    DurationPredictor predictor(sites.size());
    LeasePlanner planner(sites, predictor, timings, false);
    planner.RecordInputs(1000, 8000, 100us);
    for (SiteIndex site = 0; site < 3; ++site) planner.RecordExecutions(site, 10, 10s);
    EXPECT_EQ(planner.PlanLeases({}, {}, 1h, now)[2].leased_units.empty(), state == LeaseState::kInTransit);
  }
}

TEST(LeasePlannerTest, LastUnitIsLeasedToASiteWhoseWorkersRunAnOverdueUnitAndItsCopy) {
  const SchedulerTimings timings;
  const TimePoint now = TimePoint() + 1h;
  std::vector<SiteRecord> sites(1, SiteRecord(timings));
  SiteRecord& site = sites[0];
  site.session = SessionId{};
  site.contact = SiteContact::kConnected;
  site.contact_time = now;
  site.load = {.worker_count = 2, .usable_count = 2, .running_count = 1};
  site.load.idle_count = 1;
  site.load.input_capacity = 1 << 30;
  site.executions[0] = {RangeSet::Of(19), "host", now - 1min};
  site.leases.SetState(RangeSet::Of(19), LeaseState::kStarted);
  DurationPredictor predictor(sites.size());
  LeasePlanner planner(sites, predictor, timings, false);
  planner.RecordInputs(20, 160, 100us);
  planner.RecordExecutions(0, 19, 2s);
  ASSERT_EQ(planner.PlanLeases({}, {}, 1h, now)[0].leased_units, RangeSet::Of(19));

  site.executions[1] = {RangeSet::Of(19), "host", now};
  site.load.running_count = 2;
  site.load.idle_count = 0;
  site.contact_time = now + 1min;
  EXPECT_EQ(planner.PlanLeases(RangeSet::Of(3), {}, 1h, now + 1min)[0].leased_units, RangeSet::Of(3));
}

// Each checkpoint resets the start_time of an execution.
TEST(LeasePlannerTest, IdleSiteGetsTheUnitThatIsQueuedBehindAFirstUnitWithCheckpoints) {
  const SchedulerTimings timings;
  const TimePoint now = TimePoint() + 1h;
  std::vector<SiteRecord> sites(2, SiteRecord(timings));
  for (SiteRecord& site : sites) {
    site.session = SessionId{};
    site.contact = SiteContact::kConnected;
    site.contact_time = now;
    site.load.worker_count = site.load.usable_count = 1;
    site.load.input_capacity = 1 << 30;
  }
  sites[0].load.running_count = sites[1].load.idle_count = 1;
  sites[0].executions[0] = {RangeSet::Of(0), "host", now, 1min};
  sites[0].leases.SetState(RangeSet::Of(0), LeaseState::kStarted);
  sites[0].leases.SetState(RangeSet::Of(1), LeaseState::kQueued);
  sites[1].load.round_trip_time = 160ms;
  DurationPredictor predictor(sites.size());
  LeasePlanner planner(sites, predictor, timings, false);
  planner.RecordInputs(2, 16, 100us);
  EXPECT_EQ(planner.PlanLeases({}, {}, 1h, now)[0].recalled_units, RangeSet::Of(1));
}

TEST(LeasePlannerTest, BrieflySilentSiteIsNotCopiedWhileAnotherHasAQueue) {
  for (const bool has_queue : {false, true}) {
    const SchedulerTimings timings;
    const TimePoint now = TimePoint() + 1h;
    std::vector<SiteRecord> sites(3, SiteRecord(timings));
    DurationPredictor predictor(sites.size());
    LeasePlanner planner(sites, predictor, timings, false);
    planner.RecordInputs(1000, 8000, 100us);
    for (SiteIndex index = 0; index < 3; ++index) {
      sites[index].session = SessionId{};
      sites[index].contact = SiteContact::kConnected;
      sites[index].contact_time = index == 0 ? now - 3s : now;
      sites[index].load = {.worker_count = 10, .usable_count = 10, .input_capacity = 1 << 30};
      planner.RecordExecutions(index, 10, 50ms);
    }
    sites[0].leases.SetState({0, 10}, LeaseState::kStarted);
    if (has_queue) sites[1].leases.SetState({10, 11}, LeaseState::kQueued);
    sites[1].load.round_trip_time = 160ms;
    EXPECT_EQ(planner.PlanLeases({}, {}, 1h, now)[2].leased_units.empty(), has_queue);
  }
}

TEST(LeasePlannerTest, UnitIsAsLateAsItsEarliestCopy) {
  for (const Duration copy_age : {1s, 60s}) {
    const SchedulerTimings timings;
    const TimePoint now = TimePoint() + 1h;
    std::vector<SiteRecord> sites(3, SiteRecord(timings));
    DurationPredictor predictor(sites.size());
    LeasePlanner planner(sites, predictor, timings, false);
    planner.RecordInputs(1000, 8000, 100us);
    for (SiteIndex index = 0; index < 3; ++index) {
      SiteRecord& site = sites[index];
      site.session = SessionId{};
      site.contact = SiteContact::kConnected;
      site.contact_time = now;
      site.load = {.worker_count = 1, .usable_count = 1};
      site.load.idle_count = index == 2;
      planner.RecordExecutions(index, 10, 100s);
      if (index == 2) break;
      site.executions[1] = {RangeSet::Of(0), "host", now - (index == 0 ? 100s : copy_age)};
      site.leases.SetState(RangeSet::Of(0), LeaseState::kStarted);
    }
    EXPECT_EQ(planner.PlanLeases({}, {}, 1h, now)[2].leased_units.empty(), copy_age == 1s);
  }
}

// The units of site 0 are due, so its forecast takes any number of further ones.
TEST(LeasePlannerTest, SteadyStateFillsIdleWorkersUnlessTheirRoundTripIsLong) {
  for (const Duration round_trip_time : {160ms, 2000ms}) {
    const SchedulerTimings timings;
    const TimePoint now = TimePoint() + 1h;
    std::vector<SiteRecord> sites(2, SiteRecord(timings));
    for (SiteRecord& site : sites) {
      site.session = SessionId{};
      site.contact = SiteContact::kConnected;
      site.contact_time = now;
      site.load.worker_count = site.load.usable_count = 100;
      site.load.input_capacity = 1 << 30;
    }
    sites[0].load.idle_count = 2;
    sites[0].load.running_count = sites[0].load.assigned_count = 98;
    for (uint64_t unit_id = 0; unit_id < 98; ++unit_id)
      sites[0].executions[unit_id] = {RangeSet::Of(unit_id), "host", now - 1s};
    sites[0].leases.SetState({0, 98}, LeaseState::kStarted);
    sites[1].load.idle_count = 100;
    sites[1].load.round_trip_time = round_trip_time;
    DurationPredictor predictor(sites.size());
    LeasePlanner planner(sites, predictor, timings, false);
    planner.RecordInputs(1000, 8000, 100us);
    for (SiteIndex site = 0; site < 2; ++site) planner.RecordExecutions(site, 100, 100s);
    const auto plans = planner.PlanLeases({98, 108}, {0, 98}, 1h, now, true);
    EXPECT_EQ(plans[1].leased_units.size(), round_trip_time == 160ms ? 8 : 0);
    EXPECT_GE(plans[0].leased_units.size(), 2);
  }
}

}  // namespace
}  // namespace metacomm
