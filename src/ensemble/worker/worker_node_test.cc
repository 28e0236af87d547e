#include "ensemble/worker/worker_node.h"

#include <gtest/gtest.h>

#include <ctime>

namespace metacomm {
namespace {

struct SilentGateway : WorkerEnvironment {
  void Send(uint16_t /*gateway_index*/, const Message& /*message*/) override {}
};

// Returns how many units a worker starts while none of their results is acknowledged.
int CountStartedUnits(size_t result_size) {
  ProcessContext context;
  context.job.sites.emplace_back().gateways.resize(1);
  SilentGateway gateway;
  WorkerNode node(context, SharedBytes::Copy(AsBytes("type")), gateway);
  node.HandleConnected(0);
  node.HandleMessage(0, GatewayState{.is_dispatcher = true, .term = 1});
  node.HandleMessage(0, Assignment{.inputs = {{.unit_count = 10}}});
  int count = 0;
  for (; node.StartUnit({}); ++count) {
    Bytes result(result_size);
    node.FinishUnit(result, {});
    node.Flush();
  }
  return count;
}

TEST(WorkerNodeTest, ComputesWhileOneLargeResultIsInTransit) {
  EXPECT_EQ(CountStartedUnits(1'000'000), 2);
  EXPECT_EQ(CountStartedUnits(10'000'000), 2);
  EXPECT_EQ(CountStartedUnits(40'000'000), 1);
}

TEST(WorkerNodeTest, BatchesAscendingUnitsAcrossGaps) {
  struct : WorkerEnvironment {
    void Send(uint16_t /*gateway_index*/, const Message& message) override {
      if (const auto* results = std::get_if<Results>(&message))
        batch_ranges.push_back(ParseResultBatch(results->tail).units.ranges().ToMap());
    }
    std::vector<std::map<uint64_t, uint64_t>> batch_ranges;
  } gateway;
  ProcessContext context;
  context.job.sites.emplace_back().gateways.resize(1);
  WorkerNode node(context, SharedBytes::Copy(AsBytes("type")), gateway);
  node.HandleConnected(0);
  node.HandleMessage(0, GatewayState{.is_dispatcher = true, .term = 1});
  node.Flush();
  node.HandleMessage(0, CreditGrant{1 << 20});
  const auto run_units = [&](std::vector<InputBlock> inputs) {
    node.HandleMessage(0, Assignment{.inputs = std::move(inputs)});
    for (Bytes result(8); node.StartUnit({});) node.FinishUnit(result, {});
    node.Flush();
  };
  // Each request raises the limit of a batch fourfold.
  run_units({{.first_unit = 0, .unit_count = 1}});
  run_units({{.first_unit = 1, .unit_count = 2}});
  run_units({{.first_unit = 10, .unit_count = 2},
             {.first_unit = 20, .unit_count = 3},
             {.first_unit = 5, .unit_count = 2}});
  const decltype(gateway.batch_ranges) expected{{{0, 1}}, {{1, 3}}, {{10, 12}, {20, 23}}, {{5, 7}}};
  EXPECT_EQ(gateway.batch_ranges, expected);
}

TEST(WorkerNodeTest, StartsReissuedUnitsFirstAndInTheOrderOfTheirArrival) {
  ProcessContext context;
  context.job.sites.emplace_back().gateways.resize(1);
  SilentGateway gateway;
  WorkerNode node(context, SharedBytes::Copy(AsBytes("type")), gateway);
  node.HandleConnected(0);
  node.HandleMessage(0, GatewayState{.is_dispatcher = true, .term = 1});
  for (const uint64_t unit_id : {0, 1, 2})
    node.HandleMessage(0, Assignment{unit_id > 0, {{.first_unit = unit_id, .unit_count = 1}}});
  for (const uint64_t unit_id : {1, 2, 0}) {
    EXPECT_EQ(node.StartUnit({}).value().id, unit_id);
    Bytes result(8);
    node.FinishUnit(result, {});
  }
}

TEST(WorkerNodeTest, RestartWaitsUntilSmallResultsAreSentAndLargeOnesAreSaved) {
  for (const size_t result_size : {8, 100'000}) {
    ProcessContext context;
    context.job.sites.emplace_back().gateways.resize(1);
    SilentGateway gateway;
    WorkerNode node(context, SharedBytes::Copy(AsBytes("type")), gateway);
    node.HandleConnected(0);
    node.HandleMessage(0, GatewayState{.is_dispatcher = true, .term = 1});
    node.HandleMessage(0, Assignment{.inputs = {{.unit_count = 1}}});
    node.StartUnit({});
    Bytes result(result_size);
    node.FinishUnit(result, {});
    node.BeginRestart();
    node.Flush();
    EXPECT_FALSE(node.IsDrained());
    node.HandleMessage(0, CreditGrant{1 << 20});
    node.Flush();
    EXPECT_EQ(node.IsDrained(), result_size == 8);
  }
}

TEST(WorkerNodeTest, ReturnsAnAbandonedUnitWithSideEffectsOnlyWhenItCanExit) {
  struct : WorkerEnvironment {
    void Send(uint16_t /*gateway_index*/, const Message& message) override {
      if (const auto* unit_return = std::get_if<UnitReturn>(&message)) reasons.push_back(unit_return->reason);
    }
    std::vector<ReturnReason> reasons;
  } gateway;
  ProcessContext context;
  context.job.unit_timeout = 100ms;
  context.job.sites.emplace_back().gateways.resize(1);
  WorkerNode node(context, SharedBytes::Copy(AsBytes("type")), gateway);
  node.HandleConnected(0);
  node.HandleMessage(0, GatewayState{.is_dispatcher = true, .term = 1});
  node.HandleMessage(0, Assignment{.inputs = {{.unit_count = 2}}});
  node.StartUnit({});
  node.RecordSideEffects();
  Bytes result(8);
  node.FinishUnit(result, {});
  node.StartUnit({});
  node.Tick(TimePoint(WorkerNode::kTickInterval));
  node.Flush();
  EXPECT_FALSE(node.IsDrained());
  EXPECT_TRUE(gateway.reasons.empty());
  node.HandleMessage(0, BatchAcknowledgement{.spooled_batches = {0, 1000}});
  node.Flush();
  EXPECT_TRUE(node.IsDrained());
  EXPECT_EQ(gateway.reasons, std::vector{ReturnReason::kFailure});
}

// The dispatcher answers each FenceRequest for a unit that is no longer leased with a WorkerStop.
TEST(WorkerNodeTest, RepeatedStopsNeitherDelayTheExitNorCauseReports) {
  struct : WorkerEnvironment {
    void Send(uint16_t /*gateway_index*/, const Message& message) override {
      if (const auto* progress = std::get_if<WorkerProgress>(&message))
        fence_request_count += progress->fence_request ? 1 : 0;
    }
    int fence_request_count = 0;
  } gateway;
  ProcessContext context;
  context.job.sites.emplace_back().gateways.resize(1);
  WorkerNode node(context, SharedBytes::Copy(AsBytes("type")), gateway);
  node.HandleConnected(0);
  node.HandleMessage(0, GatewayState{.is_dispatcher = true, .term = 1});
  node.HandleMessage(0, Assignment{.inputs = {{.unit_count = 1}}});
  node.StartUnit({});
  node.SetFenceStatus({.is_waiting = true, .blocker_epoch = 1}, {});
  node.Flush();
  for (int tick_count = 1; tick_count <= 2; ++tick_count) {
    node.HandleMessage(0, WorkerStop{});
    node.Flush();
    EXPECT_EQ(gateway.fence_request_count, 2);
    node.Tick(TimePoint(tick_count * WorkerNode::kTickInterval));
    node.Flush();
  }
  EXPECT_TRUE(node.IsDrained());
}

TEST(WorkerNodeTest, ProcessorTimeExcludesItsOwnMeasurement) {
  const Duration start_time = MeasureProcessTreeTime();
  for (const std::clock_t end = std::clock() + CLOCKS_PER_SEC / 5; std::clock() < end;)
    MeasureProcessTreeTime();
  EXPECT_LT(MeasureProcessTreeTime() - start_time, 100ms);
}

TEST(WorkerNodeTest, DiscountsASuspensionButNotItsOwnTickIntervals) {
  struct : WorkerEnvironment {
    void Send(uint16_t /*gateway_index*/, const Message& message) override {
      if (const auto* progress = std::get_if<WorkerProgress>(&message))
        execution_time += progress->execution_time;
    }
    Duration execution_time{};
  } gateway;
  ProcessContext context;
  context.job.sites.emplace_back().gateways.resize(1);
  WorkerNode node(context, SharedBytes::Copy(AsBytes("type")), gateway);
  node.HandleConnected(0);
  node.HandleMessage(0, GatewayState{.is_dispatcher = true, .term = 1});
  node.HandleMessage(0, Assignment{.inputs = {{.unit_count = 1}}});
  const TimePoint start_time(1h);
  TimePoint now = start_time;
  node.StartUnit(now);
  while (now < start_time + 1min) node.Tick(now += node.GetTickInterval());
  node.Tick(now += node.GetTickInterval() + 1h);
  Bytes result(8);
  node.FinishUnit(result, now);
  node.Flush();
  EXPECT_EQ(gateway.execution_time, now - start_time - 1h);
}

TEST(WorkerNodeTest, BatchesGrowWhileTheWorkerIsBusyAndShrinkAfterItWasIdle) {
  struct : WorkerEnvironment {
    void Send(uint16_t /*gateway_index*/, const Message& message) override {
      if (const auto* progress = std::get_if<WorkerProgress>(&message))
        requested_count = progress->requested_count;
    }
    uint32_t requested_count = 0;
  } gateway;
  ProcessContext context;
  context.job.sites.emplace_back().gateways.resize(1);
  WorkerNode node(context, SharedBytes::Copy(AsBytes("type")), gateway);
  node.HandleConnected(0);
  node.HandleMessage(0, GatewayState{.is_dispatcher = true, .term = 1});
  node.Flush();
  TimePoint now(1h);
  uint64_t next_unit = 0;
  // Returns the size of the last assignment.
  const auto run_units = [&](int count, bool has_work) {
    uint32_t assigned_count = 0;
    for (Bytes result(8); count > 0; --count) {
      if (has_work && gateway.requested_count > 0) {
        assigned_count = std::exchange(gateway.requested_count, 0);
        node.HandleMessage(0,
                           Assignment{.inputs = {{.first_unit = next_unit, .unit_count = assigned_count}}});
        next_unit += assigned_count;
      }
      node.StartUnit(now);
      node.Flush();
      node.FinishUnit(result, now += 10ms);
      node.Flush();
    }
    return assigned_count;
  };
  EXPECT_NEAR(run_units(100, true), 10, 1);
  EXPECT_NEAR(run_units(2000, true), 40, 1);
  run_units(100, false);
  EXPECT_NEAR(run_units(100, true), 10, 1);
}

TEST(WorkerNodeTest, MovesToASpareAndBackOnlyAfterTheirStartup) {
  struct : WorkerEnvironment {
    void Send(uint16_t gateway_index, const Message& message) override {
      if (std::holds_alternative<CreditRequest>(message)) relay_index = gateway_index;
    }
    TimePoint GetTime() const override { return time; }
    TimePoint time{1h};
    int relay_index = -1;
  } site;
  ProcessContext context;
  context.job.sites.push_back({.gateways = {{}, {}, {}}, .spare_gateway_count = 1});
  WorkerNode node(context, SharedBytes::Copy(AsBytes("type")), site);
  uint64_t batch_count = 0;
  const auto get_next_relay = [&](Duration delay) {
    site.time += delay;
    node.HandleMessage(1, Assignment{.inputs = {{.first_unit = batch_count++, .unit_count = 1}}});
    node.StartUnit(site.time);
    Bytes result(8);
    node.FinishUnit(result, site.time);
    node.Flush();
    return site.relay_index;
  };
  node.HandleConnected(1);
  node.HandleMessage(1, GatewayState{.is_dispatcher = true, .term = 1});
  EXPECT_EQ(get_next_relay(0s), 1);
  node.HandleConnected(0);
  EXPECT_EQ(get_next_relay(0s), 0);
  node.HandleDisconnected(0);
  EXPECT_EQ(get_next_relay(0s), 1);
  node.HandleConnected(2);
  EXPECT_EQ(get_next_relay(1s), 1);
  EXPECT_EQ(get_next_relay(5s), 2);
  node.HandleConnected(0);
  EXPECT_EQ(get_next_relay(1s), 2);
  EXPECT_EQ(get_next_relay(5s), 0);
}

TEST(WorkerNodeTest, KeepsSpooledResultsInHalfOfItsBuffer) {
  struct : WorkerEnvironment {
    void Send(uint16_t /*gateway_index*/, const Message& message) override {
      if (const auto* results = std::get_if<Results>(&message)) sent_size += results->tail.size();
    }
    size_t sent_size = 0;
  } gateway;
  ProcessContext context;
  context.job.sites.emplace_back().gateways.resize(1);
  WorkerNode node(context, SharedBytes::Copy(AsBytes("type")), gateway);
  node.HandleConnected(0);
  node.HandleMessage(0, GatewayState{.is_dispatcher = true, .term = 1});
  node.HandleMessage(0, Assignment{.inputs = {{.unit_count = 100}}});
  while (node.StartUnit({})) {
    Bytes result(20'000);
    node.FinishUnit(result, {});
    node.HandleMessage(0, BatchAcknowledgement{.spooled_batches = {0, 1000}});
  }
  node.Flush();
  node.HandleMessage(0, CreditGrant{4 << 20});
  node.Flush();
  EXPECT_GT(gateway.sent_size, 500'000U);
  EXPECT_LT(gateway.sent_size, 800'000U);
}

}  // namespace
}  // namespace metacomm
