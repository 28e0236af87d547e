// Where and when units and their copies run. Each scenario bounds the makespan and the executions.
#include <csignal>

#include "scenario_support.h"

namespace metacomm::scheduling {
namespace {

double MeasureHomeMakespan(const JobShape& shape) {
  JobModel model({{shape.sites.front()}, shape.units, shape.round_count, shape.shared_input_size});
  model.RunUntil(1e6);
  return model.GetTime();
}

// Returns by how much the backlog of site 1, from `start_time` on, has exceeded what the lab's link carries
// in half of the time that was left. Runs the job until `end_time`.
double MeasureExcessBacklogSize(JobModel& model, double start_time, double end_time) {
  std::map<double, double> sizes;
  for (int step = 0; start_time + step / 10.0 < end_time && !model.RunUntil(start_time + step / 10.0); ++step)
    sizes[model.GetTime()] = static_cast<double>(model.GetSite(1).backlog_size());
  double excess_size = 0;
  for (const auto& [time, size] : sizes)
    excess_size = std::max(excess_size, size - 2.5e6 * (model.GetTime() - time) / 2);
  return excess_size;
}

TEST(BoundTest, EqualsTheOptimumOfSmallCases) {
  // Three waves at one site.
  EXPECT_NEAR(ComputeLowerBound(MakeShape({{4}}, 9, {10})), 30, 0.01);
  // A worker that is three times slower is worth one of four units, and none of two.
  EXPECT_NEAR(ComputeLowerBound(MakeShape({{1}, {1, 3}}, 4, {10})), 30, 0.01);
  EXPECT_NEAR(ComputeLowerBound(MakeShape({{1}, {1, 3}}, 2, {10})), 20, 0.01);
  // The hello, the first input, one execution, and ten results of 1 s each.
  EXPECT_NEAR(ComputeLowerBound(MakeShape({{0}, {10, 1, 1e6, 0.1}}, 10, {2, 500'000, 1'000'000})), 12.8,
              0.01);
  JobShape killed = MakeShape({{2}}, 2, {10});
  killed.sites[0].kills = {{0, 4}};
  EXPECT_NEAR(ComputeLowerBound(killed), 14 + kRestartSeconds, 0.01);
  EXPECT_NEAR(ComputeListMakespan(killed), 14 + kRestartSeconds, 0.01);
}

TEST(PlacementTest, RunsEachUnitOnceWithoutFaults) {
  const JobShape shape =
      MakeShape({{17}, {30, 2, 2.5e6, 0.08}, MakeRemoteSite(17)}, 6000, {0.4, 100, 20'000});
  JobModel model(shape);
  EXPECT_TRUE(EndsWithin(model, ComputeLowerBound(shape) / 0.98, 6000));
}

TEST(PlacementTest, GivesEachWorkerOneLongUnitInEachRound) {
  JobShape shape = MakeShape(MakeThreeSites(4), 60, {15});
  shape.round_count = 5;
  JobModel model(shape);
  EXPECT_TRUE(EndsWithin(model, ComputeLowerBound(shape) / 0.99, 60));
}

TEST(PlacementTest, LearnsThatASiteIsTooSlowForShortRounds) {
  JobShape shape = MakeShape({{4}, {4, 10, 2.5e6, 0.08}}, 80, {20});
  shape.round_count = 10;
  JobModel model(shape);
  EXPECT_TRUE(EndsWithin(model, ComputeLowerBound(shape) / 0.95, 84));
}

TEST(PlacementTest, ReturnsToASiteThatHasBecomeFaster) {
  JobShape shape = MakeShape({{4}, MakeRemoteSite(4)}, 1600, {1});
  shape.round_count = 200;
  JobModel model(shape, {.get_behaviour = [](const Execution& execution) {
                   return Behaviour{.seconds = execution.site == 1 && execution.time < 10 ? 4 : 1};
                 }});
  EXPECT_TRUE(EndsWithin(model, 350, 1640));
}

TEST(PlacementTest, SitesWorkThroughTheIdsSideBySide) {
  JobModel model(MakeShape(MakeThreeSites(4), 12'000, {0.5}));
  model.RunUntil(100);
  EXPECT_LT(model.log.saved_units.back(), 1.5 * model.log.saved_units.size());
}

TEST(PlacementTest, SlowLinksNeverSlowTheJobDown) {
  JobShape late_large_inputs = MakeShape(MakeThreeSites(8), 80, {1});
  for (size_t unit_id = 40; unit_id < 80; ++unit_id) late_large_inputs.units[unit_id].input_size = 10'000'000;
  JobShape large_shared_input = MakeShape(MakeThreeSites(8), 80, {1});
  large_shared_input.shared_input_size = 80'000'000;
  for (const JobShape& shape :
       {late_large_inputs, large_shared_input, MakeShape(MakeThreeSites(32), 320, {1, 8, 3'000'000}),
        MakeShape(MakeThreeSites(8), 80, {1, 100'000'000}),
        MakeShape(MakeThreeSites(8), 80, {1, 8, 100'000'000})}) {
    JobModel model(shape);
    EXPECT_TRUE(EndsWithin(model, 1.1 * MeasureHomeMakespan(shape), shape.units.size() * 4 / 3))
        << shape.Describe();
  }
}

// A site computes ahead for at most half of site_autonomy, and of the time that is left.
TEST(PlacementTest, FillsALinkInEitherDirectionWithABoundedBacklog) {
  for (const UnitShape& unit :
       {UnitShape{0.1, 8, 200'000}, UnitShape{0.1, 200'000, 8}, UnitShape{1, 8'000'000, 8}}) {
    const JobShape shape = MakeShape({{2}, MakeRemoteSite(32)}, unit.seconds < 1 ? 4000 : 400, unit);
    const double seconds = ComputeLowerBound(shape) / 0.97;
    JobModel model(shape), short_model(shape, {.job = {.site_autonomy = 8s}});
    EXPECT_LT(MeasureExcessBacklogSize(model, 0, seconds), 20'000'000);
    for (JobModel* job : {&model, &short_model})
      EXPECT_TRUE(EndsWithin(*job, seconds, shape.units.size() + 10)) << shape.Describe();
    EXPECT_LT(short_model.GetSite(1).max_backlog_size(), 20'000'000);
  }
}

TEST(PlacementTest, LeasesLittleToAnUntestedPathWhenInputsGrow) {
  JobShape shape = MakeShape({{0}, MakeRemoteSite(4), {4, 1, 1e8, 0.01}}, 2000, {0.1});
  for (size_t unit_id = 20; unit_id < 2000; ++unit_id) shape.units[unit_id].input_size = 1'000'000;
  JobModel model(shape);
  for (double time = 0; time < 15; time += 0.1) {
    model.RunUntil(time);
    ASSERT_LT(model.scheduler().sites()[1].GetUnconfirmedSize(), 8'000'000) << time;
  }
  EXPECT_TRUE(EndsWithin(model, ComputeListMakespan(shape) / 0.95, 2010));
}

TEST(PlacementTest, LeaseEndsAtItsSizeLimitWhenInputsGrow) {
  JobShape shape = MakeShape({{0}, MakeRemoteSite(40)}, 2000, {0.1});
  for (size_t unit_id = 1000; unit_id < 2000; ++unit_id) shape.units[unit_id].input_size = 1'000'000;
  JobModel model(shape);
  for (int step = 0; step < 50; ++step) {
    model.RunUntil(step / 10.0);
    ASSERT_LT(model.scheduler().sites()[1].GetUnconfirmedSize(), 12'000'000) << step;
  }
}

TEST(PlacementTest, SiteHoldsNoMoreInputsThanItCanStore) {
  JobModel model(MakeShape({{2}}, 1000, {1, 1'000'000}));
  model.RunUntil(20);
  const SiteRecord& site = model.scheduler().sites()[0];
  EXPECT_LE(site.leases.units().size() * 1'000'000, site.load.input_capacity);
  EXPECT_TRUE(EndsWithin(model, 501, 1000));
}

TEST(PlacementTest, OverlapsLargeInputsWithComputation) {
  for (const uint32_t worker_count : {1, 3}) {
    const JobShape shape = MakeShape({{worker_count}}, 200, {0.064 * worker_count, 60'000'000});
    JobModel model(shape);
    EXPECT_TRUE(EndsWithin(model, ComputeLowerBound(shape) / 0.93, 200)) << worker_count;
  }
}

TEST(PlacementTest, SiteStartsBeforeAllInputsOfAShortRoundHaveArrived) {
  JobShape shape = MakeShape({{0}, {2, 1, 1e6, 0.002}}, 4000, {0.002, 1000});
  shape.round_count = 10;
  JobModel model(shape);
  EXPECT_TRUE(EndsWithin(model, ComputeLowerBound(shape) / 0.8, 4000));
}

TEST(PlacementTest, InputsThatExceedTheWindowFillALongPath) {
  const JobShape shape = MakeShape({{0}, {8, 1, 1e6, 0.15}}, 100, {1, 1'500'000});
  JobModel model(shape);
  EXPECT_TRUE(EndsWithin(model, ComputeLowerBound(shape) / 0.97, 100));
}

TEST(PlacementTest, RoundShorterThanARoundTripStaysAtHome) {
  JobShape shape = MakeShape({{2}, {8, 1, 2.5e6, 0.15}}, 400, {0.05});
  shape.round_count = 50;
  JobModel model(shape);
  EXPECT_TRUE(EndsWithin(model, 1.03 * MeasureHomeMakespan(shape), 400));
}

TEST(PlacementTest, LearnsThatALinkIsTooSlowForShortRounds) {
  for (const UnitShape& unit : {UnitShape{10, 100'000'000, 8}, UnitShape{10, 8, 100'000'000}}) {
    JobShape shape = MakeShape({{4}, MakeRemoteSite(1)}, 240, unit);
    shape.round_count = 20;
    JobModel model(shape);
    EXPECT_TRUE(EndsWithin(model, 1.03 * MeasureHomeMakespan(shape), 243)) << shape.Describe();
  }
}

TEST(PlacementTest, WindowsShrinkInAShortRound) {
  for (const UnitShape& unit : {UnitShape{0.0016, 80, 1000}, UnitShape{0.0016, 8000, 80}}) {
    const JobShape shape = MakeShape({{15}, {11, 1, 500'000, 0.02}}, 8000, unit);
    JobModel model(shape);
    EXPECT_TRUE(EndsWithin(model, ComputeLowerBound(shape) / 0.85, 8000)) << shape.Describe();
  }
}

TEST(PlacementTest, ExpectsResultsToBeAsSlowAsInputs) {
  const JobShape shape = MakeShape({{2}, {4, 1, 1e5, 0.08}}, 10, {20, 2'000'000, 6'000'000});
  JobModel model(shape);
  EXPECT_TRUE(EndsWithin(model, 101, 11));
  EXPECT_EQ(CountExecutions(model, [](const Execution& execution) { return execution.site == 1; }), 1);
}

TEST(PlacementTest, RecallsUnitsThatAreQueuedBehindALongOne) {
  JobShape shape = MakeShape({{1}, MakeRemoteSite(2), MakeRemoteSite(2)}, 400, {0.05});
  JobModel model(shape, EndWhen(Ending::kHang, [](const Execution& execution) {
                   return execution.site == 0 && execution.time > 0.5;
                 }));
  EXPECT_TRUE(EndsWithin(model, 6, 402));
}

TEST(PlacementTest, WorkerReturnsItsBatchWhenAUnitIsLong) {
  JobShape shape = MakeShape({{4}}, 4000, {0.001});
  shape.units[1000].seconds = 60;
  JobModel model(shape);
  model.RunUntil(1.6);
  EXPECT_EQ(model.log.saved_units.size(), 3999);
}

TEST(CopyTest, HungSiteCostsOnlyItsWorkers) {
  JobShape shape = MakeShape(MakeThreeSites(4), 2000, {0.2});
  shape.round_count = 10;
  JobModel model(shape,
                 EndWhen(Ending::kHang, [](const Execution& execution) { return execution.site == 2; }));
  shape.sites.pop_back();
  EXPECT_TRUE(EndsWithin(model, ComputeLowerBound(shape) / 0.93, 2040));
}

TEST(CopyTest, UnitThatHangsTwiceRunsAThirdTime) {
  JobModel model(MakeShape({{8}}, 80, {0.1}), EndWhen(Ending::kHang, [](const Execution& execution) {
                   return execution.unit_id == 79 && execution.attempt_index < 2;
                 }));
  EXPECT_TRUE(EndsWithin(model, 4, 82));
}

TEST(CopyTest, OnlyUnitHangsBeforeAnyDurationIsKnown) {
  JobModel model(MakeShape({{2}}, 1, {1}), EndWhen(Ending::kHang, [](const Execution& execution) {
                   return execution.attempt_index == 0;
                 }));
  model.RunUntil(600);
  EXPECT_EQ(model.executions.size(), 1);
  EXPECT_TRUE(EndsWithin(model, 900, 2));
}

TEST(CopyTest, EachFurtherCopyWaitsTwiceAsLong) {
  JobShape shape = MakeShape({{64}}, 64, {1});
  shape.units.back().seconds = 1000;
  JobModel model(shape);
  EXPECT_TRUE(EndsWithin(model, 1001, 64 + 11));
}

TEST(CopyTest, CopiesWaitForIdleWorkers) {
  JobModel model(MakeShape({{4}}, 300, {1}), EndWhen(Ending::kHang, [](const Execution& execution) {
                   return execution.unit_id == 0 && execution.attempt_index == 0;
                 }));
  model.RunUntil(95);
  EXPECT_EQ(model.execution_counts[0], 1);
  EXPECT_TRUE(EndsWithin(model, 101.5, 301));
}

TEST(CopyTest, CopyThatHangsTooKeepsNoQueuedUnitWaiting) {
  JobModel model(MakeShape({{2}}, 60, {0.05}),
                 EndWhen(Ending::kHang, [](const Execution& execution) { return execution.unit_id == 0; }));
  model.RunUntil(4);
  EXPECT_EQ(model.log.saved_units.size(), 59);
}

TEST(CopyTest, OrdinaryVariationCausesNoCopy) {
  JobShape shape = MakeShape(MakeThreeSites(8), 480, {0.5});
  for (size_t unit_id = 0; unit_id < 480; unit_id += 7) shape.units[unit_id].seconds = 1.3;
  JobModel model(shape);
  EXPECT_TRUE(EndsWithin(model, ComputeListMakespan(shape) / 0.93, 480));
}

TEST(CopyTest, LosingCopyFreesItsWorkerForTheNextRound) {
  JobShape shape = MakeShape({{4}}, 40, {100});
  shape.round_count = 10;
  JobModel model(shape, EndWhen(Ending::kHang, [](const Execution& execution) {
                   return execution.unit_id == 3 && execution.attempt_index == 0;
                 }));
  EXPECT_TRUE(EndsWithin(model, 1160, 41));
}

TEST(CopyTest, LostSiteCostsOnlyItsWorkers) {
  for (const double seconds : {0.005, 5.0}) {
    JobShape shape = MakeShape(MakeThreeSites(4), static_cast<uint64_t>(480 / seconds), {seconds});
    shape.sites[2].cut_start = 12;
    JobModel model(shape);
    EXPECT_TRUE(EndsWithin(model, ComputeLowerBound(shape) / 0.95, shape.units.size() * 4 / 3)) << seconds;
  }
}

TEST(CopyTest, CopiesOfASilentSitesUnitsStartAtItsLast) {
  JobShape shape = MakeShape({{1}, MakeRemoteSite(1)}, 100, {1});
  shape.sites[1].cut_start = 5;
  JobModel model(shape);
  model.RunUntil(20);
  const RangeSet held_units = model.scheduler().sites()[1].leases.units();
  EXPECT_TRUE(EndsWithin(model, 97, 150));
  const auto first_copy = std::ranges::find_if(model.executions, [&](const Execution& execution) {
    return execution.site == 0 && held_units.Contains(execution.unit_id);
  });
  EXPECT_EQ(first_copy->unit_id, held_units.back());
}

TEST(CopyTest, CopyOfALostSitesUnitSurvivesItsWorker) {
  JobShape shape = MakeShape({{0}, MakeRemoteSite(2), MakeRemoteSite(2)}, 8, {4});
  shape.sites[1].cut_start = 1;
  shape.sites[2].kills = {{0, 14}, {1, 14}};
  JobModel model(shape);
  EXPECT_TRUE(EndsWithin(model, 23, 14));
}

TEST(CopyTest, FewUnitsOfASilentSiteAreCopiedBeforeTheSilenceTimeout) {
  JobShape shape = MakeShape({{4}, MakeRemoteSite(2)}, 60, {0.5});
  shape.round_count = 10;
  shape.sites[1].cut_start = 2;
  JobModel model(shape);
  EXPECT_TRUE(EndsWithin(model, 12, 64));
}

TEST(CopyTest, ShortCutCausesNoCopy) {
  JobShape shape = MakeShape(MakeThreeSites(3), 4500, {0.008, 8, 2000});
  shape.sites[2].cut_start = 2;
  shape.sites[2].cut_end = 9;
  JobModel model(shape);
  EXPECT_TRUE(EndsWithin(model, 10, 4500));
}

TEST(CopyTest, ResultsBehindALargeOneAreCopiedOnlyAfterTheSilenceTimeout) {
  for (const uint64_t result_size : {1'000'000, 100'000'000}) {
    JobShape shape = MakeShape({{3}, {3, 1, 250'000, 0.08}}, 1200, {0.03, 8, 1600});

    JobModel model(shape);
    model.RunUntil(4.5);
    shape
        .units[std::find_if(model.executions.rbegin(), model.executions.rend(),
                            [](const Execution& execution) { return execution.site == 1; })
                   ->unit_id]
        .result_size = result_size;
    JobModel delayed_model(shape);
    const bool is_brief = result_size == 1'000'000;
    EXPECT_TRUE(EndsWithin(delayed_model, is_brief ? 10 : 17, is_brief ? 1206 : 1400)) << result_size;
  }
}

TEST(CopyTest, LinkThatIsBrieflySlowAfterItsFirstResultsCausesFewCopies) {
  for (const size_t prompt_count : {3, 4, 5, 6, 9}) {
    JobShape shape = MakeShape({{3}, {3, 1, 250'000, 0.08}}, 450, {0.03, 8, 1600});
    JobModel model(shape);
    model.RunUntil(2);
    std::erase_if(model.executions, [](const Execution& execution) { return execution.site == 0; });
    shape.units[model.executions.at(prompt_count).unit_id].result_size = 1'000'000;
    JobModel delayed_model(shape);
    EXPECT_TRUE(EndsWithin(delayed_model, 10, 456)) << prompt_count;
  }
}

TEST(CopyTest, ManyLeasesOnAStalledPathAreLateOnlyAfterTheSilenceTimeout) {
  const SchedulerTimings timings;
  const TimePoint start_time = TimePoint() + 1h;
  const auto is_late = [&](uint64_t unit_count, Duration stall_time) {
    SiteRecord site(timings);
    site.session.emplace();
    site.contact = SiteContact::kConnected;
    site.contact_time = start_time + stall_time;
    site.leases.SetState({0, unit_count}, LeaseState::kInTransit);
    site.transfers.push_back({site.leases.units(), site.sent_size = 1000});
    site.input_path.RecordProgress(site.sent_size, 0, {}, start_time);
    return std::ranges::any_of(SiteForecast(site, {0.1}, timings, site.contact_time).EstimateCopies(10),
                               [](const auto& copy) { return copy.save_seconds > 1; });
  };
  EXPECT_TRUE(is_late(10, 5s));
  EXPECT_FALSE(is_late(11, 5s));
  EXPECT_TRUE(is_late(11, 11s));
}

TEST(CopyTest, UnreportedExecutionsAreNotTakenForLateResults) {
  const SchedulerTimings timings;
  SiteRecord site(timings);
  site.session.emplace();
  site.contact = SiteContact::kConnected;
  site.leases.SetState({0, 20}, LeaseState::kStarted);
  for (const uint64_t backlog_count : {10, 20}) {
    site.load = {.backlog_count = backlog_count, .backlog_delay = 1s};
    for (const auto& copy : SiteForecast(site, {0.1}, timings, site.contact_time).EstimateCopies(100))
      EXPECT_EQ(copy.is_running, !copy.units.empty() && backlog_count < 20);
  }
}

TEST(CopyTest, TricklingLinkIsBypassed) {
  JobShape shape = MakeShape({{2}, {2, 1, 4000, 0.08}}, 200, {0.04, 8, 80'000});
  JobModel model(shape);
  EXPECT_TRUE(EndsWithin(model, 1.1 * MeasureHomeMakespan(shape), 240));
}

TEST(AutonomyTest, SiteComputesThroughTwelveHoursOfATwoDayRun) {
  JobShape shape = MakeShape({{2}, MakeRemoteSite(3), MakeRemoteSite(2)}, 21'875, {55.3, 100, 20'000});
  shape.sites[1].cut_start = 600;
  shape.sites[1].cut_end = 600 + 11.9 * 3600;
  JobModel model(shape, {.timing_scale = 20});
  EXPECT_TRUE(EndsWithin(model, ComputeLowerBound(shape) / 0.999, shape.units.size()));
}

TEST(AutonomyTest, OnlySiteComputesEveryUnitDuringACut) {
  JobShape shape = MakeShape({{0}, MakeRemoteSite(2)}, 200, {1});
  shape.sites[1].cut_start = 10;
  JobModel model(shape);
  model.RunUntil(102);
  EXPECT_THAT(model.execution_counts, testing::Each(1));
}

TEST(AutonomyTest, SiteKeepsComputingWhileItsBacklogDrains) {
  // The second backlog takes most of the time that is left.
  for (const auto& [cut_end, result_size] : std::map<double, uint64_t>{{110, 150'000}, {310, 60'000}}) {
    JobShape shape = MakeShape({{0}, MakeRemoteSite(10)}, 4000, {1, 8, result_size});
    shape.sites[1].cut_start = 10;
    shape.sites[1].cut_end = cut_end;
    JobModel model(shape);
    EXPECT_TRUE(EndsWithin(model, ComputeLowerBound(shape) / 0.99, 4000)) << cut_end;
    EXPECT_LT(model.executions.back().time, 402) << cut_end;
  }
}

TEST(AutonomyTest, SlowLinkOrHugeResultIdlesNoWorker) {
  for (const bool is_link_slow : {true, false}) {
    JobShape shape = MakeShape({{4}, MakeRemoteSite(100)}, 40'000, {2, 8, 20'000});
    if (is_link_slow) shape.sites[1].bytes_per_second /= 20;
    if (!is_link_slow) shape.units[200].result_size = 200'000'000;
    JobModel model(shape);
    model.RunUntil(60);
    EXPECT_GE(
        CountExecutions(
            model, [](const Execution& execution) { return execution.site == 1 && execution.time > 20; }),
        1980);
  }
}

TEST(AutonomyTest, NoWorkerPausesAtACutOrARestartOfTheMaster) {
  JobShape shape = MakeShape({{4}, MakeRemoteSite(40)}, 80'000, {0.4, 8, 20'000});
  shape.sites[1].cut_start = 10;
  shape.sites[1].cut_end = 20;
  JobModel model(shape);
  model.RunUntil(25);
  model.RestartMaster();
  model.RunUntil(35);
  EXPECT_GE(CountExecutions(
                model, [](const Execution& execution) { return execution.site == 1 && execution.time > 5; }),
            2980);
}

TEST(AutonomyTest, LinkBoundSiteDrainsItsBacklogBeforeItComputesMore) {
  JobShape shape = MakeShape({{10}, MakeRemoteSite(40)}, 6000, {1, 8, 150'000});
  shape.sites[1].cut_start = 10;
  shape.sites[1].cut_end = 30;
  const double seconds = ComputeLowerBound(shape) / 0.97;
  JobModel model(shape);
  EXPECT_LT(MeasureExcessBacklogSize(model, 30, seconds), 100 * 150'000);
  EXPECT_TRUE(EndsWithin(model, seconds, 6010));
}

TEST(AutonomyTest, AllWorkersOfALinkBoundSiteComputeDuringACut) {
  JobShape shape = MakeShape({{0}, MakeRemoteSite(32)}, 4000, {1, 8, 1'000'000});
  shape.sites[1].cut_start = 20;
  JobModel model(shape);
  for (const double time : {30, 70}) {
    model.RunUntil(time + 20);
    EXPECT_GT(CountExecutions(model, [&](const Execution& execution) { return execution.time > time; }),
              19 * 32);
  }
}

TEST(AutonomyTest, UnitsOfASiteThatARestartedMasterHasNotHeardRunOnce) {
  JobShape shape = MakeShape({{4}, MakeRemoteSite(40)}, 8000, {1});
  shape.sites[1].cut_start = 4;
  shape.sites[1].cut_end = 12;
  JobModel model(shape);
  model.RunUntil(5);
  model.RestartMaster();
  EXPECT_TRUE(EndsWithin(model, ComputeLowerBound(shape) / 0.98, 8010));
}

TEST(AutonomyTest, LeasesExpireAfterSiteAutonomyAndRunLast) {
  JobShape shape = MakeShape({{2}, MakeRemoteSite(2)}, 1000, {1});
  shape.sites[1].cut_start = 10;
  JobModel model(shape, {.job = {.site_autonomy = 20s}});
  // No unit is then copied, so only the expiry ends the job.
  model.scheduler().RecordSideEffects();
  model.RunUntil(25);
  const RangeSet leased_units = model.scheduler().sites()[1].leases.units();
  ASSERT_GE(leased_units.size(), 40);
  model.RunUntil(400);
  EXPECT_TRUE(model.log.saved_units.Intersect(leased_units).empty());
  EXPECT_TRUE(EndsWithin(model, 495, 1050));
}

TEST(RecoveryTest, DeadWorkersUnitGoesFirst) {
  JobShape shape = MakeShape({{3}}, 300, {1});
  shape.sites[0].kills = {{1, 50.5}};
  JobModel model(shape);
  model.RunUntil(50.9);
  EXPECT_EQ(model.executions.back().attempt_index, 1);
  EXPECT_TRUE(EndsWithin(model, 101.1, 301));
}

TEST(RecoveryTest, ReissueSkipsAWorkerThatDiedSilentlyWhileIdle) {
  JobShape shape = MakeShape({{0}, MakeRemoteSite(3)}, 3, {1});
  shape.units[0].seconds = 8;
  shape.units[1].seconds = 0.5;
  shape.sites[1].cut_start = 0.5;
  shape.sites[1].cut_end = 15;
  JobModel model(shape);
  model.RunUntil(3);
  const auto get_worker_index = [&](uint64_t unit_id) {
    return std::ranges::find(model.executions, unit_id, &Execution::unit_id)->worker_index;
  };
  for (const uint32_t offset : {1, 2})
    model.GetSite(1).EndWorker((get_worker_index(0) + offset) % 3, std::nullopt);
  model.GetSite(1).EndWorker(get_worker_index(0), ExitNotice{.signal = SIGKILL});
  EXPECT_TRUE(EndsWithin(model, 16, 4));
}

TEST(RecoveryTest, RestartedMasterRepeatsNothing) {
  for (const double cut_start : {kNever, 19.0}) {
    JobShape shape = MakeShape(MakeThreeSites(4), 12'000, {0.1});
    shape.sites[2].cut_start = cut_start;
    shape.sites[2].cut_end = cut_start + 20;
    JobModel model(shape, {.job = {.site_autonomy = 40s}});
    model.RunUntil(20);
    model.RestartMaster();
    EXPECT_TRUE(EndsWithin(model, 101.5, 12'000)) << cut_start;
  }
}

TEST(RecoveryTest, RestartedMasterWaitsForTheSitesClaims) {
  JobModel model(MakeShape({{8}, MakeRemoteSite(4)}, 12, {100}),
                 {.get_behaviour = [](const Execution& execution) {
                   return Behaviour{.seconds = execution.site == 0 ? 99 : 100};
                 }});
  model.RunUntil(99.5);
  model.RestartMaster();
  EXPECT_TRUE(EndsWithin(model, 101, 12));
}

TEST(RecoveryTest, RestartedMasterCopiesNothingBeforeTheSitesClaims) {
  JobShape shape = MakeShape({{2}, MakeRemoteSite(1)}, 1000, {0.1});
  shape.units[0].seconds = 30;
  shape.sites[1].cut_start = 1.9;
  shape.sites[1].cut_end = 4.5;
  JobModel model(shape, {.job = {.site_autonomy = 500ms}});
  model.RunUntil(2);
  model.RestartMaster();
  model.RunUntil(10);
  EXPECT_EQ(model.execution_counts[0], 1);
}

// The program makes a round's inputs from the results of the earlier rounds.
TEST(RecoveryTest, RestartedMasterCopiesNoUnitOfARoundThatItHasNotReached) {
  JobShape shape = MakeShape({{4}}, 8, {1});
  shape.round_count = 2;
  JobModel model(shape, EndWhen(Ending::kHang, [](const Execution& execution) {
                   return execution.unit_id == 7 && execution.attempt_index == 0;
                 }));
  model.RunUntil(1.5);
  model.RestartMaster(20s);
  model.RunUntil(21);
  EXPECT_EQ(model.execution_counts[7], 1);
  EXPECT_TRUE(EndsWithin(model, 23, 9));
}

TEST(RecoveryTest, DispatcherWithAnOldMirrorRepeatsAlmostNothing) {
  JobShape shape = MakeShape({{0}, MakeRemoteSite(3)}, 7500, {0.008});
  shape.sites[1].cut_start = 6.9;
  shape.sites[1].cut_end = 12;
  JobModel model(shape);
  model.RunUntil(2);
  const std::vector<LeaseMirror> snapshot = model.GetSite(1).GetMirrorSnapshot();
  model.RunUntil(7);
  model.GetSite(1).ReplaceDispatcher(snapshot);
  EXPECT_TRUE(EndsWithin(model, 22, 7530));
}

TEST(ReportTest, RestartedSiteDoesNotWaitForItsOldSessionToExpire) {
  JobModel model(MakeShape({{4}}, 1000, {0.2}));
  model.RunUntil(10);
  model.GetSite(0).RestartGateway();
  model.RunUntil(11);
  EXPECT_GE(CountExecutions(model, [](const Execution& execution) { return execution.time > 10; }), 12);
}

TEST(ReportTest, BusySiteWithLongUnitsSendsLittle) {
  JobModel model(MakeShape({{4}, {64, 1, 32'000, 0.08}}, 680, {600}));
  model.RunUntil(1000);
  EXPECT_LT(model.GetSite(1).uplink().control_size(), 0.01 * 32'000 * 1000);
}

TEST(ReportTest, ListsRunningUnitsOldestFirst) {
  JobShape shape = MakeShape({{1}, MakeRemoteSite(1)}, 3, {100});
  shape.units[0].seconds = 10;
  JobModel model(shape);
  model.RunUntil(12);
  const std::vector<RunningUnit> units = model.scheduler().ListRunningUnits(model.events.now());
  ASSERT_EQ(units.size(), 2);
  EXPECT_THAT(units[0],
              testing::FieldsAre(1, 1, "host0", testing::AllOf(testing::Gt(11s), testing::Lt(12s))));
  EXPECT_THAT(units[1], testing::FieldsAre(2, 0, "host0", testing::AllOf(testing::Gt(1s), testing::Le(2s))));
}

TEST(ReportTest, PausedJobFinishesItsRunningUnits) {
  JobModel model(MakeShape(MakeThreeSites(2), 600, {10}));
  model.RunUntil(15);
  model.scheduler().SetControl(true, {});
  model.RunUntil(40);
  EXPECT_EQ(model.log.saved_units.size(), 12);
  EXPECT_EQ(model.executions.size(), 12);
}

}  // namespace
}  // namespace metacomm::scheduling
