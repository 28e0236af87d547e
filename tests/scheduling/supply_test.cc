// Each site is supplied with leases, and each unit that must run again does so within its bound.
#include <csignal>

#include "scenario_support.h"

namespace metacomm::scheduling {
namespace {

// Returns the share of its workers' time in which `site` has started equal units between the two times.
double MeasureUtilization(JobModel& model, SiteIndex site, double start_time, double end_time) {
  model.RunUntil(end_time);
  const size_t count = CountExecutions(model, [&](const Execution& execution) {
    return execution.site == site && execution.time >= start_time;
  });
  return static_cast<double>(count) * model.shape.units.back().seconds /
         (model.shape.sites[site].worker_count * (end_time - start_time));
}

// Returns when the unit has started for the second time.
double FindRestartTime(const JobModel& model, uint64_t unit_id) {
  const auto execution = std::ranges::find_if(model.executions, [&](const Execution& other) {
    return other.unit_id == unit_id && other.attempt_index == 1;
  });
  return execution == model.executions.end() ? kNever : execution->time;
}

TEST(SupplyTest, ScatteredUnitsKeepARemoteSiteBusy) {
  struct Inputs {
    uint64_t size;
    Duration production_time;
    double bytes_per_second;
  };
  for (const Inputs& inputs : {Inputs{2048, 1us, 2.5e6}, {2048, 2ms, 2.5e6}, {200'000, 1us, 1.25e8}}) {
    ModelOptions options{.input_production_time = inputs.production_time, .delays_inputs = true};
    for (uint64_t unit_id = 0; unit_id < 120'000; unit_id += 2) options.saved_units.Insert(unit_id);
    JobModel model(MakeShape({{2}, {24, 1, inputs.bytes_per_second, 0.08}}, 120'000, {0.2, inputs.size}),
                   std::move(options));
    EXPECT_GT(MeasureUtilization(model, 1, 10, 20), 0.95) << inputs.size;
  }
}

TEST(SupplyTest, LateReportsShowNoCapacityOfAnIdlePath) {
  for (const double jitter : {0.1, 0.25}) {
    JobShape shape = DrawSkewedShape(0, DrawMembers(0, 1000, 0.3, 0), {{200}, MakeRemoteSite(200)}, 6000, 15);
    for (UnitShape& unit : shape.units) unit.input_size = 150;
    shape.sites[1].report_jitter = jitter;
    JobModel model(shape, {.job = {.site_autonomy = 30s}});
    for (int time = 1; !model.RunUntil(time); ++time) {
      const PathRate rate = model.scheduler().sites()[1].input_path.GetRate();
      ASSERT_FALSE(rate.is_capacity) << rate.bytes_per_second << " bytes per second after " << time << " s";
    }
  }
}

TEST(SupplyTest, RetriedUnitsWaitForNoStepOfTheLeases) {
  JobModel model(MakeShape({{2}}, 100'000, {0.02}));
  model.RunUntil(10);
  model.RetryUnits({0, 10});
  model.RunUntil(12);
  EXPECT_EQ(model.log.saved_units.Intersect({0, 10}).size(), 10);
}

TEST(SupplyTest, CopiesOfAHungUnitYieldToTheUnitsOfALostSite) {
  for (const uint64_t hung_unit_id : {0, 1, 60, 119}) {
    for (const double cut_time : {0.5, 1.0, 2.0, 3.0}) {
      JobShape shape = MakeShape({{2}, MakeRemoteSite(4)}, 120, {0.2});
      shape.sites[1].cut_start = cut_time;
      JobModel model(shape, EndWhen(Ending::kHang, [=](const Execution& execution) {
                       return execution.unit_id == hung_unit_id;
                     }));
      model.RunUntil(90);
      EXPECT_EQ(model.log.saved_units.size(), 119) << hung_unit_id << " " << cut_time;
    }
  }
}

TEST(SupplyTest, NewDispatcherKnowsTheTimeLimitOfBusyWorkers) {
  JobModel model(MakeShape({{.worker_count = 4, .allocation_seconds = 250}}, 8, {200}));
  model.RunUntil(50);
  model.GetSite(0).ReplaceDispatcher({});
  model.RunUntil(55);
  EXPECT_EQ(model.scheduler().sites()[0].load.time_limit, 250s);
}

// The first 20 units are long, and the features show that.
TEST(SupplyTest, UnitOfAKilledWorkerWaitsBehindNoRetryThatFitsNowhere) {
  JobShape shape =
      MakeShape({{.worker_count = 24, .allocation_seconds = 250, .hosts_per_allocation = 6}}, 20'000, {});
  for (uint64_t unit_id = 0; unit_id < shape.units.size(); ++unit_id) {
    shape.units[unit_id].seconds = unit_id < 20 ? 400 : unit_id % 2 == 0 ? 1.5 : 0.03;
    shape.features.push_back({static_cast<float>(shape.units[unit_id].seconds)});
  }
  JobModel model(shape);
  model.RunUntil(40);
  for (const Execution& execution : std::vector(model.executions)) {
    if (execution.unit_id < 20) model.GetSite(0).EndWorker(execution.worker_index, std::nullopt);
  }
  model.RunUntil(70);
  const Execution lost = model.executions.back();
  model.GetSite(0).EndWorker(lost.worker_index, ExitNotice{.signal = SIGKILL});
  model.RunUntil(75);
  EXPECT_EQ(FindRestartTime(model, 0), kNever);
  EXPECT_LT(FindRestartTime(model, lost.unit_id), 72);
}

}  // namespace
}  // namespace metacomm::scheduling
