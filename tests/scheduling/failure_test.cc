// Whether a failure is a unit's or a worker's. Each scenario bounds the makespan and the executions.
#include "scenario_support.h"

namespace metacomm::scheduling {
namespace {

using testing::HasSubstr;
using testing::Optional;

// Whether `bad_unit` ran three times, and the only other repetition is a canary that the worker of the
// second attempt ran before the third. Without it, the same failures could be an outage.
testing::AssertionResult HasOneCanaryExecution(const JobModel& model, uint64_t bad_unit) {
  std::vector<Execution> repetitions;
  std::ranges::copy_if(model.executions, std::back_inserter(repetitions),
                       [](const Execution& execution) { return execution.attempt_index > 0; });
  return testing::AssertionResult(repetitions.size() == 3 && repetitions[0].unit_id == bad_unit &&
                                  repetitions[1].unit_id != bad_unit && repetitions[2].unit_id == bad_unit &&
                                  repetitions[1].worker_index == repetitions[0].worker_index)
         << repetitions.size() << " repetitions";
}

TEST(FailureTest, PoisonUnitFailsAfterMaxAttemptsOnDistinctWorkers) {
  for (const Ending ending : {Ending::kFailure, Ending::kCrash}) {
    for (const uint64_t poison_unit : {50, 199}) {
      JobModel model(MakeShape({{8}}, 200, {1}), EndWhen(ending, [&](const Execution& execution) {
                       return execution.unit_id == poison_unit;
                     }));
      if (poison_unit == 199) {
        // No other unit is left as a health check. 25 waves, the canary, and a restart after a crash.
        EXPECT_TRUE(EndsWithin(model, ending == Ending::kCrash ? 26.1 + kRestartSeconds : 26.1, 203, 1));
        EXPECT_TRUE(HasOneCanaryExecution(model, poison_unit));
      } else {
        EXPECT_TRUE(EndsWithin(model, 26, 202, 1));
      }
      std::set<uint32_t> worker_indexes, host_indexes;
      for (const Execution& execution : model.executions) {
        if (execution.unit_id != poison_unit) continue;
        worker_indexes.insert(execution.worker_index);
        host_indexes.insert(execution.worker_index / 4);
      }
      EXPECT_EQ(worker_indexes.size(), 3);
      EXPECT_EQ(host_indexes.size(), 2);
    }
  }
}

TEST(FailureTest, SlowLastAttemptIsNotCopiedEarly) {
  JobModel model(MakeShape({{4}}, 8, {1}), {.get_behaviour = [](const Execution& execution) {
                   if (execution.unit_id != 7) return Behaviour{};
                   return Behaviour{Ending::kFailure, execution.attempt_index == 2 ? 3 : 0.001};
                 }});
  EXPECT_TRUE(EndsWithin(model, 7, 11, 1));
  EXPECT_EQ(model.execution_counts[7], 3);
}

// Until the outage ends, its executions equal those of a bad last unit in a job whose units cannot run twice.
TEST(FailureTest, LastUnitAwaitsTheStallTimeoutIfEveryCanaryFails) {
  for (const double outage_end : {45.0, 1e9}) {
    ModelOptions options = EndWhen(Ending::kFailure, [&](const Execution& execution) {
      return execution.time < outage_end && (execution.unit_id == 5 || execution.attempt_index > 0);
    });
    options.job.stall_timeout = 100s;
    JobModel model(MakeShape({{2}}, 6, {1}), options);
    model.RunUntil(40);
    EXPECT_LE(model.executions.size(), 40);
    if (outage_end < 100) {
      EXPECT_TRUE(EndsWithin(model, 80, 40));
    } else {
      model.RunUntil(115);
      EXPECT_TRUE(model.scheduler().HasStallTimedOut());
    }
  }
}

TEST(FailureTest, BadLastUnitFailsAlthoughNoUnitCanRunTwice) {
  ModelOptions options = EndWhen(Ending::kFailure, [](const Execution& execution) {
    return execution.unit_id == 5 || execution.attempt_index > 0;
  });
  options.has_side_effects = true;
  JobModel model(MakeShape({{2}}, 6, {1}), options);
  EXPECT_TRUE(EndsWithin(model, 40, 40, 1));
}

TEST(FailureTest, BadLastUnitsWithSideEffectsFailWithoutACanary) {
  for (const auto& [unit_count, seconds] : {std::pair(6, 20), {25, 20}, {105, 450}}) {
    ModelOptions options = EndWhen(Ending::kFailure, [](const Execution& execution) {
      return execution.unit_id >= 5 || execution.attempt_index > 0;
    });
    options.has_side_effects = true;
    JobModel model(MakeShape({{4}}, unit_count, {1}), options);
    EXPECT_TRUE(EndsWithin(model, seconds, 30 + 5 * unit_count, unit_count - 5)) << unit_count;
    EXPECT_THAT(std::span(model.execution_counts).first(5), testing::Each(1));
  }
}

TEST(FailureTest, OutageFailsNoUnitWithSideEffectsWithinTheWait) {
  ModelOptions options = EndWhen(Ending::kFailure, [](const Execution& execution) {
    return execution.time > 39 && execution.time < 80;
  });
  options.has_side_effects = true;
  JobModel model(MakeShape({{4}}, 18, {10}), options);
  EXPECT_TRUE(EndsWithin(model, 111, 100));
}

// The outage ends after each remaining unit has failed once, and many have used up their attempts.
TEST(FailureTest, OutageThatEndsBeforeTheLastAttemptFailsNoUnitWithSideEffects) {
  for (const uint32_t max_attempts : {1, 3}) {
    for (const bool restarts_master : {false, true}) {
      bool has_outage_ended = false;
      JobModel model(MakeShape({{4}}, 120, {10}),
                     {.job = {.max_attempts = max_attempts},
                      .get_behaviour =
                          [&](const Execution& execution) {
                            const bool fails =
                                execution.unit_id == 30 || (execution.time > 39 && !has_outage_ended);
                            return fails ? Behaviour{Ending::kFailure, 5} : Behaviour{};
                          },
                      .has_side_effects = true});
      double time = 0;
      while (model.executions.size() < 130 + 60 * max_attempts && time < 5000) model.RunUntil(++time);
      if (restarts_master) model.RestartMaster();
      has_outage_ended = true;
      EXPECT_TRUE(model.RunUntil(time + 1000));
      EXPECT_EQ(model.log.failed_units.size(), 1) << max_attempts << " " << restarts_master;
      EXPECT_TRUE(model.log.failed_units.Contains(30));
    }
  }
}

TEST(FailureTest, OutageWithinTheStallTimeoutFailsNoUnitOfALongJobWithSideEffects) {
  ModelOptions options = EndWhen(Ending::kFailure, [](const Execution& execution) {
    return execution.time > 7000 && execution.time < 10'000;
  });
  options.has_side_effects = true;
  JobModel model(MakeShape({{4}}, 80, {600}), options);
  EXPECT_TRUE(EndsWithin(model, 15'100, 1500));
}

TEST(FailureTest, BadLastUnitsOfALongJobWithSideEffectsFailBeforeTheStallTimeout) {
  for (const auto& [first_bad_unit, seconds] : {std::pair<uint64_t, double>(76, 12'100), {48, 10'850}}) {
    ModelOptions options =
        EndWhen(Ending::kFailure, [first_unit = first_bad_unit](const Execution& execution) {
          return execution.unit_id >= first_unit;
        });
    options.has_side_effects = true;
    JobModel model(MakeShape({{4}}, 80, {600}), options);
    for (double time = 1; time < seconds && !model.RunUntil(time); ++time)
      ASSERT_FALSE(model.scheduler().HasStallTimedOut());
    EXPECT_EQ(model.log.failed_units.size(), 80 - first_bad_unit);
  }
}

TEST(FailureTest, StallTimesOutAndFailsNothing) {
  for (const bool is_cut : {false, true}) {
    JobShape shape = MakeShape({{4}, MakeRemoteSite(4)}, 400, {1});
    if (is_cut) shape.sites[1].cut_start = 5;
    ModelOptions options =
        EndWhen(Ending::kFailure, [](const Execution& execution) { return execution.time > 10; });
    options.job.stall_timeout = 100s;
    JobModel model(shape, options);
    model.RunUntil(105);
    EXPECT_FALSE(model.scheduler().HasStallTimedOut());
    model.RunUntil(is_cut ? 1000 : 115);
    EXPECT_NE(model.scheduler().HasStallTimedOut(), is_cut);
    EXPECT_THAT(model.failures, testing::IsEmpty());
  }
}

TEST(FailureTest, LateUnitWithSideEffectsIsNotCopied) {
  JobShape shape = MakeShape(MakeThreeSites(2), 24, {1});
  shape.units[20].seconds = 500;
  JobModel model(shape, {.has_side_effects = true});
  EXPECT_TRUE(EndsWithin(model, 505, 24));
}

TEST(FailureTest, HungUnitWithSideEffectsIsEndedAfterDoublingWaits) {
  ModelOptions options = EndWhen(Ending::kHang, [](const Execution& execution) {
    return execution.unit_id == 7 && execution.attempt_index < 2;
  });
  options.has_side_effects = true;
  JobModel model(MakeShape({{4}}, 8, {1}), options);
  ASSERT_TRUE(EndsWithin(model, 60, 10));
  const auto attempts = std::span(model.executions).last(3);
  EXPECT_GE(attempts[1].time, attempts[0].end_time);
  EXPECT_NEAR(attempts[2].time - attempts[1].time, 2 * (attempts[1].time - attempts[0].time), 1);
}

TEST(FailureTest, LongUnitDoesNotBecomeTheCanary) {
  JobShape shape = MakeShape({{1}}, 10, {1});
  shape.units[8].seconds = 10;
  JobModel model(
      shape, EndWhen(Ending::kFailure, [](const Execution& execution) { return execution.unit_id == 9; }));
  EXPECT_TRUE(EndsWithin(model, 21, 13, 1));
}

TEST(FailureTest, UnitThatFailsOnlyAtOneSiteSucceedsAtAnother) {
  JobModel model(MakeShape(MakeThreeSites(4), 600, {1}),
                 EndWhen(Ending::kFailure, [](const Execution& execution) {
                   return execution.site == 0 && execution.unit_id % 10 == 9;
                 }));
  EXPECT_TRUE(EndsWithin(model, 54, 660));
}

TEST(FailureTest, LastAttemptDoesNotWaitForAHungSite) {
  JobModel model(MakeShape({{4}, MakeRemoteSite(4)}, 200, {1}),
                 {.get_behaviour = [](const Execution& execution) {
                   if (execution.site == 1 && execution.time > 5) return Behaviour{Ending::kHang};
                   return Behaviour{execution.unit_id == 199 ? Ending::kFailure : Ending::kSuccess};
                 }});
  EXPECT_TRUE(EndsWithin(model, 48, 210, 1));
}

TEST(FailureTest, RetryWaitsForAnotherWorkerButNotForLong) {
  for (const double other_seconds : {20.5, 1000.0}) {
    JobShape shape = MakeShape({{2}}, 21, {1});
    shape.units[0].seconds = other_seconds;
    JobModel model(shape, EndWhen(Ending::kFailure, [](const Execution& execution) {
                     return execution.unit_id == 5 && execution.attempt_index == 0;
                   }));
    model.RunUntil(24);
    std::vector<uint32_t> worker_indexes;
    for (const Execution& execution : model.executions) {
      if (execution.unit_id == 5) worker_indexes.push_back(execution.worker_index);
    }
    ASSERT_EQ(worker_indexes.size(), 2);
    EXPECT_EQ(worker_indexes[0] == worker_indexes[1], other_seconds == 1000);
  }
}

TEST(FailureTest, BrokenWorkerIsQuarantined) {
  for (const Ending ending : {Ending::kFailure, Ending::kCrash, Ending::kHostFault, Ending::kKill}) {
    JobModel model(MakeShape({{8}}, 2000, {0.3}), EndWhen(ending, [](const Execution& execution) {
                     return execution.worker_index == 3 && execution.time > 1;
                   }));
    EXPECT_TRUE(EndsWithin(model, 86.5, 2035));
    const std::vector<QuarantinedWorkers>& hosts = model.scheduler().sites()[0].quarantined_workers;

    EXPECT_THAT(hosts,
                testing::ElementsAre(testing::FieldsAre(
                    "host0", RangeSet::Of(4), testing::AnyOf("the scripted cause", HasSubstr("by signal")))));
    EXPECT_EQ(model.scheduler().GetStallCause(), std::nullopt);
  }
}

TEST(FailureTest, BrokenWorkerOfShortUnitsDoesNotFailItsBatch) {
  JobModel model(MakeShape({{4}}, 40'000, {0.001}),
                 EndWhen(Ending::kHostFault, [](const Execution& execution) {
                   return execution.worker_index == 3 && execution.time > 1;
                 }));
  EXPECT_TRUE(EndsWithin(model, 13.5, 40'015));
}

// A crash takes the results that the worker has not sent yet.
TEST(FailureTest, ShortUnitIsNotRepeatedForEachCrashOfAnother) {
  for (const uint64_t period : {5, 20, 100}) {
    std::vector<int> counts(6000);  // Without the executions of a saved unit as a canary.
    JobModel model(MakeShape({{8}}, 6000, {0.001}), EndWhen(Ending::kCrash, [&](const Execution& execution) {
                     const uint64_t unit_id = execution.unit_id;
                     const bool is_bad = unit_id >= 4000 && unit_id % period == period - 1;
                     counts[unit_id] += !is_bad && !model.log.saved_units.Contains(unit_id);
                     return is_bad;
                   }));
    ASSERT_TRUE(model.RunUntil(1000));
    EXPECT_LE(std::ranges::max(counts), 2) << period;
  }
}

TEST(FailureTest, RestartRepairsAWorkerWithALeak) {
  JobModel model(MakeShape({{2}}, 400, {1}), EndWhen(Ending::kFailure, [](const Execution& execution) {
                   return execution.worker_index == 1 && execution.restart_count == 0 && execution.time > 10;
                 }));
  EXPECT_TRUE(EndsWithin(model, 203, 408));
}

TEST(FailureTest, OnlyWorkerIsRestartedBeforeALastAttempt) {
  JobModel model(MakeShape({{1}}, 10, {1}), EndWhen(Ending::kFailure, [](const Execution& execution) {
                   return execution.restart_count == 0 && execution.unit_id == 9;
                 }));
  // Ten units, the canary and a restart.
  EXPECT_TRUE(EndsWithin(model, 11.1 + kRestartSeconds, 13));
  EXPECT_TRUE(HasOneCanaryExecution(model, 9));
}

TEST(FailureTest, BrokenSiteFailsNothingBeforeTheOthersHaveAResult) {
  for (const uint64_t unit_count : {3, 12, 120}) {
    JobShape shape = MakeShape({{4}, MakeRemoteSite(4)}, unit_count, {600});
    shape.sites[1].cut_start = 0;
    shape.sites[1].cut_end = 100;
    JobModel model(shape,
                   EndWhen(Ending::kFailure, [](const Execution& execution) { return execution.site == 0; }));
    const double seconds = 600 * std::ceil(static_cast<double>(unit_count) / 4) + 110;
    EXPECT_TRUE(EndsWithin(model, seconds, unit_count + 20 + static_cast<size_t>(seconds * 0.41)))
        << unit_count;
  }
}

TEST(FailureTest, LastAttemptAvoidsASiteThatHasSavedNothing) {
  JobModel model(MakeShape({MakeRemoteSite(1), {1}, {1}}, 3, {10}),
                 EndWhen(Ending::kFailure, [](const Execution& execution) { return execution.site != 0; }));
  EXPECT_TRUE(EndsWithin(model, 55, 30));
}

TEST(FailureTest, OutageOfEveryWorkerStallsTheJobAndFailsNothing) {
  for (const Ending ending : {Ending::kFailure, Ending::kHostFault}) {
    // In the middle of the run, and in its last wave.
    for (const double start : {20.5, 48.5}) {
      JobModel model(MakeShape(MakeThreeSites(4), 600, {1}), EndWhen(ending, [&](const Execution& execution) {
                       return execution.time > start && execution.time < 3600;
                     }));
      model.RunUntil(3000);
      EXPECT_THAT(model.scheduler().GetStallCause(), Optional(HasSubstr("every worker: the scripted cause")));
      EXPECT_TRUE(EndsWithin(model, 3675 - start, 600 + 12 * 375)) << start;
    }
  }
}

TEST(FailureTest, OutageOutlastsARestartOfTheMasterAndTheDispatcher) {
  JobModel model(MakeShape({{4}}, 400, {1}), EndWhen(Ending::kFailure, [](const Execution& execution) {
                   return execution.time > 20 && execution.time < 200;
                 }));
  model.RunUntil(50);
  model.RestartMaster();
  model.GetSite(0).RestartGateway();
  EXPECT_TRUE(EndsWithin(model, 295, 550));
}

TEST(FailureTest, OutageAtTheStartOfARoundFailsNothing) {
  JobShape shape = MakeShape({{8}}, 32, {10});
  shape.round_count = 4;
  JobModel model(shape, EndWhen(Ending::kFailure, [](const Execution& execution) {
                   return execution.time > 15 && execution.time < 300;
                 }));
  EXPECT_TRUE(EndsWithin(model, 345, 400));
}

// Four workers run 16 units of 10 s. The last `unit_count` units start at 40 s.
TEST(FailureTest, OutageFailsNoneOfTheLastFewUnits) {
  for (const Ending ending : {Ending::kFailure, Ending::kCrash, Ending::kHostFault, Ending::kKill}) {
    for (const uint32_t max_attempts : {1, 2, 3}) {
      for (const uint64_t unit_count : {1, 2, 3}) {
        ModelOptions options = EndWhen(
            ending, [](const Execution& execution) { return execution.time > 39 && execution.time < 100; });
        options.job.max_attempts = max_attempts;
        JobModel model(MakeShape({{4}}, 16 + unit_count, {10}), options);
        EXPECT_TRUE(EndsWithin(model, 131, 130)) << static_cast<int>(ending) << max_attempts << unit_count;
      }
    }
  }
}

// The second site has run nothing, and no unit of the round is saved, so it can get no canary.
TEST(FailureTest, OutageFailsNothingAtASiteWithoutACanary) {
  for (const uint32_t max_attempts : {1, 3}) {
    JobShape shape = MakeShape({{2}, MakeRemoteSite(2)}, 8, {10});
    shape.round_count = 4;
    ModelOptions options = EndWhen(Ending::kFailure, [](const Execution& execution) {
      return execution.time > 15 && execution.time < 300;
    });
    options.job.max_attempts = max_attempts;
    JobModel model(shape, options);
    EXPECT_TRUE(EndsWithin(model, 350, 200)) << max_attempts;
  }
}

TEST(FailureTest, SingleAttemptIsNotLostToABrokenWorker) {
  for (const Ending ending : {Ending::kFailure, Ending::kCrash, Ending::kHostFault, Ending::kKill}) {
    // From the start, in the middle, and in the last wave.
    for (const double start : {0.0, 10.5, 23.5}) {
      ModelOptions options = EndWhen(ending, [&](const Execution& execution) {
        return execution.worker_index == 3 && execution.time >= start;
      });
      options.job.max_attempts = 1;
      JobModel model(MakeShape({{8}}, 200, {1}), options);
      EXPECT_TRUE(EndsWithin(model, 31, 230)) << static_cast<int>(ending) << " " << start;
    }
  }
}

TEST(FailureTest, SingleAttemptWaitsForWorkersThatHaveYetToGetAUnit) {
  ModelOptions options =
      EndWhen(Ending::kFailure, [](const Execution& execution) { return execution.site == 0; });
  options.job.max_attempts = 1;
  JobModel model(MakeShape({{1}, MakeRemoteSite(2)}, 20, {1}), options);
  EXPECT_TRUE(EndsWithin(model, 12, 35));
}

TEST(FailureTest, BadUnitRunsOnceWithASingleAttempt) {
  for (const Ending ending : {Ending::kFailure, Ending::kCrash}) {
    ModelOptions options =
        EndWhen(ending, [](const Execution& execution) { return execution.unit_id % 10 == 9; });
    options.job.max_attempts = 1;
    JobModel model(MakeShape({{8}}, 200, {1}), options);
    EXPECT_TRUE(EndsWithin(model, 25, 203, 20));
    for (const UnitFailure& failure : model.failures) {
      EXPECT_EQ(model.execution_counts[failure.unit_id], 1);
      EXPECT_EQ(failure.attempt_count, 1);
    }
  }
}

// Each failure takes as long as a success, so no breaker opens.
TEST(FailureTest, SingleAttemptIsNotLostToAShortOutage) {
  for (const auto& [worker_count, outage_seconds] : {std::pair(4U, 1), {4, 2}, {4, 3}, {1, 2}, {1, 3}}) {
    JobModel model(MakeShape({{worker_count}}, 20 * worker_count, {1}),
                   {.job = {.max_attempts = 1}, .get_behaviour = [&](const Execution& execution) {
                      const bool is_outage = execution.time > 5.5 && execution.time < 5.5 + outage_seconds;
                      return is_outage ? Behaviour{Ending::kFailure, 1} : Behaviour{};
                    }});
    EXPECT_TRUE(EndsWithin(model, 21 + outage_seconds, (20 + outage_seconds) * worker_count))
        << worker_count << " " << outage_seconds;
  }
}

TEST(FailureTest, AdjacentBadUnitsRunTwiceWithASingleAttempt) {
  ModelOptions options =
      EndWhen(Ending::kFailure, [](const Execution& execution) { return execution.unit_id / 2 == 5; });
  options.job.max_attempts = 1;
  JobModel model(MakeShape({{1}}, 20, {1}), options);
  EXPECT_TRUE(EndsWithin(model, 20, 23, 2));
  for (const UnitFailure& failure : model.failures) {
    EXPECT_EQ(model.execution_counts[failure.unit_id], 2);
    EXPECT_EQ(failure.attempt_count, 1);
  }
}

TEST(FailureTest, FailureIsConfirmedBeforeItsWorkerTakesACopy) {
  JobModel model(MakeShape({{2}}, 12, {1}),
                 {.job = {.max_attempts = 1}, .get_behaviour = [](const Execution& execution) {
                    if (execution.unit_id == 0) return Behaviour{.seconds = 100};
                    return execution.unit_id == 11 ? Behaviour{Ending::kFailure, 1} : Behaviour{};
                  }});
  model.RunUntil(15);
  EXPECT_EQ(model.failures.size(), 1);
}

TEST(FailureTest, UnitThatCorruptsItsProcessFailsAlone) {
  for (const uint32_t max_attempts : {1, 3}) {
    std::set<std::pair<uint32_t, uint32_t>> corrupt_processes;
    JobModel model(
        MakeShape({{4}}, 100, {1}),
        {.job = {.max_attempts = max_attempts}, .get_behaviour = [&](const Execution& execution) {
           const std::pair process(execution.worker_index, execution.restart_count);
           if (execution.unit_id == 20) corrupt_processes.insert(process);
           return Behaviour{corrupt_processes.contains(process) ? Ending::kFailure : Ending::kSuccess};
         }});
    EXPECT_TRUE(EndsWithin(model, 45, 180, 1)) << max_attempts;
    EXPECT_TRUE(model.log.failed_units.Contains(20));
  }
}

TEST(FailureTest, SingleAttemptDoesNotWaitForAWorkerThatHasLeft) {
  JobModel model(MakeShape({{2}}, 20, {1}),
                 {.job = {.max_attempts = 1}, .get_behaviour = [](const Execution& execution) {
                    if (execution.unit_id == 4) return Behaviour{Ending::kFailure};
                    return Behaviour{execution.unit_id == 6 && execution.attempt_index == 0
                                         ? Ending::kFreeze
                                         : Ending::kSuccess};
                  }});
  EXPECT_TRUE(EndsWithin(model, 25, 24, 1));
}

// Any few units, broken workers and outage of fast failures: exactly the bad units fail.
TEST(FailureTest, OnlyBadUnitsFailUnderRandomFaults) {
  RangeSet seeds(0, 500);
  // These have found bugs.
  for (const uint64_t seed : {602, 1549, 1558, 1708, 8653, 9678}) seeds.Insert(seed);
  seeds.ForEach([](uint64_t seed) {
    EventQueue random(seed);
    std::vector<SiteShape> sites = MakeThreeSites(1 + random.Draw(6));
    sites.resize(1 + random.Draw(3));
    const uint64_t round_count = 1 + 3 * random.Draw(2);
    JobShape shape = MakeShape(sites, round_count * (1 + random.Draw(60 / round_count)), {1});
    shape.round_count = round_count;
    const bool is_skewed = random.Draw(2) == 0;
    RangeSet bad_units;
    for (uint64_t unit_id = 6; unit_id < shape.units.size(); ++unit_id) {
      if (random.Draw(20) == 0) bad_units.Insert(unit_id);
      if (is_skewed && random.Draw(10) == 0) shape.units[unit_id].seconds = 10;
    }
    const double seconds = ComputeListMakespan(shape);
    const auto draw_time = [&] { return 1.5 + seconds * static_cast<double>(random.Draw(100)) / 100; };
    const double outage_start = random.Draw(2) == 0 ? draw_time() : kNever, break_time = draw_time();
    const double outage_end = outage_start + 15 + draw_time();
    // The first worker of the first site stays healthy.
    const uint64_t broken_mask = random.Draw(2) == 0 ? 2 * random.Draw(1 << 17) : 0;
    const std::array endings = {Ending::kFailure, Ending::kCrash, Ending::kHostFault, Ending::kKill};
    const Ending fault = endings[random.Draw(endings.size())];
    const auto max_attempts = static_cast<uint32_t>(1 + random.Draw(3));
    JobModel model(
        shape,
        {.job = {.max_attempts = max_attempts}, .get_behaviour = [&](const Execution& execution) {
           const bool is_broken = (broken_mask >> (6 * execution.site + execution.worker_index) & 1) != 0;
           if ((is_broken && execution.time > break_time) ||
               (execution.time > outage_start && execution.time < outage_end))
             return Behaviour{fault};
           return Behaviour{bad_units.Contains(execution.unit_id) ? Ending::kFailure : Ending::kSuccess};
         }});
    EXPECT_TRUE(model.RunUntil(1000)) << "seed " << seed;
    EXPECT_TRUE(model.log.failed_units == bad_units) << "seed " << seed << ", max_attempts " << max_attempts;
  });
}

TEST(FailureTest, WorkersRecoverAlthoughTheCanaryKeepsFailing) {
  JobModel model(MakeShape({{2}}, 200, {1}), EndWhen(Ending::kFailure, [](const Execution& execution) {
                   return (execution.time > 10 && execution.time < 20) ||
                          (execution.unit_id < 22 && execution.time > 15);
                 }));
  model.RunUntil(150);
  EXPECT_GE(model.log.saved_units.size(), 198);
}

TEST(FailureTest, WorkerRecoversAlthoughTheCanaryAndTheLastQueuedUnitFail) {
  uint64_t bad_unit = 0;  // The highest that is probed during the outage.
  JobModel model(MakeShape({{1}}, 40, {1}), EndWhen(Ending::kFailure, [&](const Execution& execution) {
                   if (execution.time < 10) return false;
                   if (execution.time < 20) bad_unit = std::max(bad_unit, execution.unit_id);
                   return execution.time < 20 || execution.unit_id < 10 || execution.unit_id == bad_unit;
                 }));
  model.RunUntil(150);
  EXPECT_GE(model.log.saved_units.size(), 38);
}

TEST(FailureTest, RefusedCanaryIsReplaced) {
  JobShape shape = MakeShape({{4}, MakeRemoteSite(1)}, 5, {1});
  JobModel model(shape, {.job = {.max_attempts = 1}, .get_behaviour = [](const Execution& execution) {
                           if (execution.unit_id == 4) return Behaviour{Ending::kFailure, 2};
                           return Behaviour{execution.site == 1 && execution.unit_id == 3 ? Ending::kRefusal
                                                                                          : Ending::kSuccess};
                         }});
  EXPECT_TRUE(EndsWithin(model, 6, 7, 1));
  EXPECT_EQ(model.execution_counts[3], 2);
}

TEST(FailureTest, WithheldUnitsFailWithoutAnExecution) {
  JobModel model(MakeShape({{2}}, 300, {1}), {.is_input_withheld = [](uint64_t unit_id, double time) {
                   return time > 10 && unit_id < 290;
                 }});
  model.RunUntil(10.5);
  model.GetSite(0).RestartGateway();
  ASSERT_TRUE(model.RunUntil(30));
  EXPECT_TRUE(RangeSet(290, 300).Subtract(model.log.saved_units).empty());
  EXPECT_GE(model.failures.size(), 268);
  for (const UnitFailure& failure : model.failures) {
    EXPECT_EQ(failure.message, "withheld");
    EXPECT_EQ(failure.attempt_count, 0);
  }
  EXPECT_LE(model.executions.size(), 32);
}

TEST(FailureTest, BadUnitFailsAlthoughEveryCanaryIsWithheld) {
  constexpr uint64_t kBadUnit = 10'000;
  ModelOptions options{.job = {.max_attempts = 1}};
  options.get_behaviour = [](const Execution& execution) {
    return execution.unit_id == kBadUnit ? Behaviour{Ending::kFailure, 20} : Behaviour{};
  };
  size_t withheld_count = 0;
  options.is_input_withheld = [&](uint64_t unit_id, double time) {
    const bool is_withheld = time > 20 && unit_id != kBadUnit;
    withheld_count += is_withheld;
    return is_withheld;
  };
  JobModel model(MakeShape({{1}}, kBadUnit + 1, {0.001}), options);
  model.RunUntil(21);
  model.GetSite(0).RestartGateway();
  EXPECT_TRUE(EndsWithin(model, 60, kBadUnit + 2, 1));
  EXPECT_THAT(withheld_count, testing::AllOf(testing::Gt(1), testing::Lt(20)));
}

TEST(FailureTest, WithheldCopyDoesNotFailAUnitWhoseOriginalRuns) {
  JobShape shape = MakeShape({{2}, MakeRemoteSite(2)}, 20, {1});
  shape.units[10].seconds = 20;
  size_t withheld_count = 0;
  JobModel model(shape, {.is_input_withheld = [&](uint64_t unit_id, double time) {
                   const bool is_withheld = time > 4 && unit_id == 10;
                   withheld_count += is_withheld;
                   return is_withheld;
                 }});
  EXPECT_TRUE(EndsWithin(model, 25, 24));
  EXPECT_EQ(withheld_count, 1);
}

TEST(FailureTest, RegionOfBadUnitsFailsWithoutDelay) {
  for (const uint64_t first_bad_unit : {100, 1000}) {
    JobModel model(MakeShape(MakeThreeSites(2), 2000, {1}),
                   EndWhen(Ending::kFailure, [&](const Execution& execution) {
                     return execution.unit_id - first_bad_unit < 1000;
                   }));
    EXPECT_TRUE(EndsWithin(model, 186, 4100, 1000)) << first_bad_unit;
  }
}

TEST(FailureTest, RunInWhichNothingSucceedsEndsWithTheFailures) {
  for (const auto& [ending, seconds] :
       {std::pair(Ending::kFailure, 5), {Ending::kCrash, 60}, {Ending::kHostFault, 20}}) {
    for (const uint64_t unit_count : {1, 300}) {
      JobModel model(MakeShape(MakeThreeSites(2), unit_count, {1}),
                     EndWhen(ending, [](const Execution&) { return true; }));
      EXPECT_TRUE(EndsWithin(model, seconds, 3 * unit_count + 80, unit_count)) << unit_count;
    }
  }
}

TEST(FailureTest, FullDiskAtTheStartFailsNothing) {
  JobModel model(MakeShape({{4}}, 100, {1}),
                 EndWhen(Ending::kHostFault, [](const Execution& execution) { return execution.time < 5; }));
  EXPECT_TRUE(EndsWithin(model, 33, 150));
}

TEST(FailureTest, FullDiskAtTheStartDoesNotFailTheOnlyUnit) {
  for (const uint32_t max_attempts : {1, 3}) {
    for (const uint32_t worker_count : {1, 4, 16}) {
      ModelOptions options =
          EndWhen(Ending::kHostFault, [](const Execution& execution) { return execution.time < 5; });
      options.job.max_attempts = max_attempts;
      JobModel model(MakeShape({{worker_count}}, 1, {1}), options);
      EXPECT_TRUE(EndsWithin(model, 13, 30)) << max_attempts << " " << worker_count;
    }
  }
}

TEST(FailureTest, KillsAndHostFaultsCostOnlyTime) {
  for (const Ending ending : {Ending::kKill, Ending::kHostFault}) {
    JobModel model(MakeShape({{4}}, 100, {1}), EndWhen(ending, [](const Execution& execution) {
                     return execution.unit_id == 10 && execution.attempt_index < 11;
                   }));
    EXPECT_TRUE(EndsWithin(model, 28, 111));
  }
}

TEST(FailureTest, BrokenWorkerWaitsForTheFirstLongUnit) {
  JobModel model(MakeShape({{2}}, 100, {100}), EndWhen(Ending::kFailure, [](const Execution& execution) {
                   return execution.worker_index == 0;
                 }));
  model.RunUntil(90);
  EXPECT_LE(model.log.attempts.size(), kBreakerThreshold);
  EXPECT_TRUE(EndsWithin(model, 10'001, 1120));
}

TEST(FailureTest, UnitThatIsAlwaysKilledRunsAndFailsLast) {
  JobModel model(MakeShape({{4}}, 400, {1}),
                 EndWhen(Ending::kKill, [](const Execution& execution) { return execution.unit_id == 10; }));
  model.RunUntil(90);
  EXPECT_EQ(model.execution_counts[10], 11);
  EXPECT_TRUE(EndsWithin(model, 103, 411, 1));
  EXPECT_EQ(model.failures[0].attempt_count, 12);
}

TEST(FailureTest, FailureWaitsForASilentWorkerThatMayDeliver) {
  JobModel model(MakeShape({{4}}, 100, {1}), {.get_behaviour = [](const Execution& execution) {
                   if (execution.unit_id != 0) return Behaviour{};
                   return Behaviour{execution.attempt_index == 0 ? Ending::kFreeze : Ending::kKill};
                 }});
  model.RunUntil(100);
  EXPECT_EQ(model.execution_counts[0], 12);
  EXPECT_THAT(model.failures, testing::IsEmpty());
  EXPECT_TRUE(EndsWithin(model, 170, 115, 1));
}

TEST(FailureTest, CopiesThatFailDoNotFailTheRunningOriginal) {
  JobShape shape = MakeShape({{4}}, 8, {1});
  shape.units[7].seconds = 60;
  JobModel model(shape, EndWhen(Ending::kFailure, [](const Execution& execution) {
                   return execution.unit_id == 7 && execution.attempt_index > 0;
                 }));
  EXPECT_TRUE(EndsWithin(model, 62, 12));
}

TEST(FailureTest, UnitTimeoutFailsAUnitThatAlwaysHangs) {
  ModelOptions options =
      EndWhen(Ending::kHang, [](const Execution& execution) { return execution.unit_id == 3; });
  options.job.unit_timeout = 5s;
  JobModel model(MakeShape({{1}}, 10, {1}), options);
  EXPECT_TRUE(EndsWithin(model, 27, 12, 1));
  EXPECT_EQ(model.failures[0].message, "the attempt exceeded unit_timeout (5 s)");
}

TEST(FailureTest, RefusedUnitsMoveAndFailOnlyIfEverySiteRefuses) {
  JobModel model(MakeShape(MakeThreeSites(4), 1200, {0.5}),
                 EndWhen(Ending::kRefusal, [](const Execution& execution) {
                   return execution.unit_id == 7 || (execution.site != 2 && execution.unit_id % 5 == 4);
                 }));
  EXPECT_TRUE(EndsWithin(model, 57, 1200 + 2 * 241, 1));
}

}  // namespace
}  // namespace metacomm::scheduling
