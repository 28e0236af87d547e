// Simulates a program that adds units, on a replicated log whose master moves, under retries and revisions.
#include "ensemble/master/master_callbacks.h"

#include <random>

#include "base/checksum.h"
#include "ensemble/master/experiment_guard.h"
#include "ensemble/master/generations/retry_request.h"
#include "testing/test_cluster.h"

namespace metacomm {
namespace {

constexpr uint64_t kInitialCount = 6, kRoundSize = 4;

// Its inputs depend on the order of all outcomes so far. Every fifth outcome adds no unit, so it needs rounds
// too.
struct Program {
  uint64_t final_count = 0, digest = 0;
  std::vector<uint64_t> inputs = std::vector<uint64_t>(kInitialCount);
  std::vector<uint64_t> handled_units;

  uint64_t AddInputs(uint64_t count) {
    count = std::min(count, final_count - inputs.size());
    inputs.resize(inputs.size() + count, digest);
    return count;
  }
  uint64_t HandleOutcome(uint64_t unit_id) {
    handled_units.push_back(unit_id);
    digest = ComputeChecksum(Serialize(unit_id), digest);
    return AddInputs(handled_units.size() % 5 == 0 ? 0 : 1);
  }
};

class AdditionTest : public LogClusterTest,
                     public MasterCallbacks::Environment,
                     public testing::WithParamInterface<int> {
 protected:
  AdditionTest() {
    ensemble_.make_input = [this](uint64_t unit_id, Bytes& output) {
      output = Serialize(program_.inputs.at(unit_id));
    };
    ensemble_.handle_result = [this](uint64_t unit_id, const TypePtr&, ByteView result) {
      EXPECT_EQ(LoadBigEndian<uint64_t>(result.data()), program_.inputs.at(unit_id)) << "unit " << unit_id;
      return program_.HandleOutcome(unit_id);
    };
    ensemble_.handle_failure = [this](uint64_t unit_id, const std::string&) {
      return program_.HandleOutcome(unit_id);
    };
    ensemble_.plan_next_round = [this](uint64_t unit_count) {
      EXPECT_EQ(program_.handled_units.size(), unit_count);
      return program_.AddInputs(kRoundSize);
    };
    cluster_.log_options.read_size = cluster_.replication_options.window_size = size_t{4} << 20;
    cluster_.log_options.snapshot_interval = size_t{1} << 20;
    cluster_.replication_options.replica_count = 2;
    for (const size_t node : {0, 1}) cluster_.StartReplica(node);
  }

  const LogState& GetState() { return GetLog(node_).state(); }
  uint64_t Draw(uint64_t end) { return random_() % end; }

  // What the old master has not committed is lost.
  void MoveMaster(const std::function<void()>& prepare_log) {
    callbacks_.reset();
    if (cluster_.GetNode(node_).IsRunning()) {
      cluster_.StopProcess(node_);
      cluster_.StartReplica(node_);
      node_ = Draw(3);
      cluster_.StopProcess(node_);
    }
    StartMaster(node_);
    for (int count = 0; count < 100 && !(GetLog(node_).IsReady() && GetLog(node_).IsVerified()); ++count)
      RunFor(1s);
    if (!GetState().job)
      GetLog(node_).AppendJob({.unit_count = kInitialCount, .round_ends = {kInitialCount}});
    GetLog(node_).AppendType(kTestTypeId, SerializeType(*Type::MakeRecord({})));
    prepare_log();
    cluster_.RunUntilIdle();
    program_ = {final_count_};
    open_count_ = 0;
    InputAudit audit(GetState().inputs.ListHashes(0, UINT64_MAX), [this](uint64_t unit_id, Bytes& output) {
      ensemble_.make_input(unit_id, output);
      return true;
    });
    callbacks_.emplace(ensemble_, GetDisk(node_), "log", GetState(), std::move(audit),
                       AuditOrder::kConcurrent, *this);
    callbacks_->AllowReplay();
  }

  void DiscardOutcomes(const GenerationRecord& generation) {
    std::erase_if(expected_order_,
                  [&](uint64_t unit_id) { return generation.discarded_units.Contains(unit_id); });
    GetLog(node_).AppendGeneration(generation);
  }

  RangeSet ListOpenUnits() {
    return RangeSet(0, open_count_).Subtract(GetState().saved_units).Subtract(GetState().failed_units);
  }

  void EndUnit(uint64_t unit_id) {
    ResultLog& log = GetLog(node_);
    const uint64_t input = program_.inputs.at(unit_id);
    log.AppendInputs({.hashes = {{unit_id, unit_id + 1, HashInput(unit_id, Serialize(input))}}});
    if (Draw(10) == 0) {
      log.AppendFailure({unit_id, "failed"});
      cluster_.RunUntilIdle();
      return callbacks_->AddFailure({unit_id, "failed"}, GetState());
    }
    // Some seeds overflow the queue, and others have fragments.
    const size_t size = GetParam() == 0                        ? kMaxBatchPayloadSize / 2
                        : GetParam() % 8 == 1 && Draw(20) == 0 ? kMaxBatchPayloadSize + 9
                                                               : 8;
    Bytes result(size);
    StoreBigEndian(result.data(), input);
    const SharedBytes payload(std::move(result));
    ResultBatch batch = MakeTestBatch(RangeSet::Of(unit_id), log.epoch(), 0);
    ResultLog::AppendOutcome outcome;
    for (size_t offset = 0; offset < size; offset += kMaxBatchPayloadSize) {
      if (size > kMaxBatchPayloadSize) batch.fragment = Fragment{1, offset, size};
      batch.payload = payload.Slice(offset, std::min(size - offset, kMaxBatchPayloadSize));
      outcome = AppendTestBatch(log, batch);
    }
    cluster_.RunUntilIdle();
    callbacks_->AddResults(batch, outcome.new_units, outcome.positions, GetState());
  }

  // Returns whether the job has ended.
  bool RunStep() {
    try {
      for (uint64_t count = Draw(5); count > 0; --count) callbacks_->RunStep();
    } catch (const InputsChanged& change) {
      EXPECT_LT(final_count_, GetState().job->unit_count) << change.what();
      MoveMaster([&] { DiscardOutcomes(PlanDiscard(GetState(), change.units)); });
    }
    if (RangeSet units = ListOpenUnits(); !units.empty()) {
      EndUnit(units.TakeFirst(1 + Draw(units.size())).back());
    } else if (open_count_ > 0) {
      callbacks_->SetUnitsEnded(open_count_);
    }
    return callbacks_->has_ended();
  }

  TimePoint GetCallbackTime() const override { return time_ += 10ms; }
  void HandleInputs(InputRequest, std::vector<InputBlock>, Duration) override {}
  void HandleAuditEnd() override {}
  void RecordExtendedTable(ExtendedTable) override {}
  void OpenUnits(const AdditionRecord& addition) override {
    open_count_ = addition.end_unit;
    if (const uint64_t stored_count = GetState().job->unit_count; open_count_ > stored_count)
      GetLog(node_).AppendAddition({addition.kind, stored_count, open_count_});
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  mutable TimePoint time_;
  size_t node_ = kMaster;
  uint64_t final_count_ = 80, open_count_ = 0;
  Program program_;
  std::vector<uint64_t> expected_order_;
  EnsembleDefinition ensemble_;
  std::optional<MasterCallbacks> callbacks_;
};

TEST_P(AdditionTest, EveryMasterReplaysTheOrderAndAddsTheSameUnits) {
  MoveMaster([] {});
  for (int step = 0; !RunStep(); ++step) {
    ASSERT_LT(step, 10000);
    const std::vector<uint64_t>& order = program_.handled_units;
    const auto [expected, actual] = std::ranges::mismatch(expected_order_, order);
    ASSERT_TRUE(expected == expected_order_.end() || actual == order.end());
    if (actual != order.end()) expected_order_ = order;
    const uint64_t fault = step < 600 ? Draw(150) : UINT64_MAX;
    if (fault < 4) MoveMaster([] {});
    if (fault == 4) {
      const uint64_t unit_id = Draw(GetState().job->unit_count);
      MoveMaster([&] {
        const RetryRequest request{1, RangeSet::Of(unit_id).ranges().ToMap(), std::nullopt, true};
        DiscardOutcomes(PlanRetry(GetState(), request).generation);
      });
    }
    if (fault == 5 && GetState().job->round_ends.size() == 1) {
      final_count_ = 12 + Draw(80);
      MoveMaster(
          [&] { GetLog(node_).AppendGeneration({.revision = GetState().generations.GetRevision() + 1}); });
    }
  }
  EXPECT_EQ(program_.handled_units.size(), final_count_);
  EXPECT_EQ(GetState().job->unit_count, final_count_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AdditionTest, testing::Range(1, 200));

class OverflowTest : public AdditionTest {};

TEST_P(OverflowTest, OutcomesBeyondTheQueueAreReadFromTheLogInOrder) {
  MoveMaster([&] { GetLog(node_).AppendJob({.unit_count = 60, .round_ends = {60}}); });
  program_.inputs.resize(60);
  callbacks_->RunStep();
  for (uint64_t index = 0; index < 60; ++index) EndUnit(expected_order_.emplace_back(index * 7 % 60));
  while (callbacks_->RunStep()) continue;
  EXPECT_EQ(program_.handled_units, expected_order_);
}

INSTANTIATE_TEST_SUITE_P(LargeResults, OverflowTest, testing::Values(0));

}  // namespace
}  // namespace metacomm
