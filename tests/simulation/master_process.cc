#include "master_process.h"

#include "ensemble/master/job_reconciliation.h"
#include "result_log/reader/verification.h"
#include "result_log/storage/compressed_batch.h"

namespace metacomm::simulation {
namespace {

constexpr size_t kMasterNode = SimulatedLogCluster::kMasterNode;
// The callback thread wakes after this time, and takes a bounded number of steps in each round.
constexpr Duration kCallbackDelay = 200us;
constexpr int kCallbackStepCount = 200;
constexpr uint32_t kEnvironmentId = 0x87654321;

}  // namespace

// Adds the connections, and shows the checks what the core does.
class MasterProcess::Core : public MasterCore {
 public:
  explicit Core(MasterProcess& process)
      : MasterCore(process.context, process.ensemble_,
                   {process.world_.log_cluster.GetNode(process.log_node_).disk, process,
                    [&process] { return process.now().time_since_epoch(); }, kEnvironmentId},
                   *process.record),
        process_(process) {}

  const LeaseScheduler& scheduler() const { return node_.value().scheduler(); }

 private:
  void Send(uint16_t gateway_index, const Message& message) override {
    if (const auto* acknowledgement = std::get_if<BatchAcknowledgement>(&message))
      process_.RecordAcknowledgement(gateway_index, *acknowledgement);
    process_.SendToGateway(gateway_index, message);
  }

  void MakeInputs(InputRequest request) override { MasterCore::MakeInputs(std::move(request)); }

  bool ReadsPayloads() const override { return true; }

  void HandleSaved(const ResultBatch& batch, const RangeSet& units,
                   const std::vector<uint64_t>& positions) override {
    process_.RecordOutcomes(units);
    if (!batch.fragment && !process_.IsOutdated()) {
      batch.ForEachResult([&](uint64_t unit_id, ByteView result) {
        if (units.Contains(unit_id))
          process_.world_.files.RecordResult(process_.world_.history.RecordResult(unit_id, result));
      });
    }
    MasterCore::HandleSaved(batch, units, positions);
  }

  void HandleFailed(const UnitFailure& failure) override {
    process_.RecordOutcomes(RangeSet::Of(failure.unit_id));
    process_.world_.history.RecordFailure(failure.unit_id, failure.message);
    MasterCore::HandleFailed(failure);
  }

  MasterProcess& process_;
};

MasterProcess::MasterProcess(World& world, ProcessContext context, size_t log_node)
    : RankProcess(world, std::move(context)), log_node_(log_node) {
  FileDescriptor record_file;
  record = std::make_unique<ProcessRecord>(record_file);
  if (world.has_takeover) record->SetMasterIndex(SimulatedLogCluster::kHolderIndexes.at(log_node));
  DefineProgram();
  core_ = std::make_unique<Core>(*this);
  SimulatedLogCluster& cluster = world.log_cluster;
  cluster.GetNode(log_node).disk.ClearFailures();
  // The master's clock, from which it derives a lower bound of its epoch, may have stepped either way.
  cluster.replication_options.minimum_epoch = 1 + world.events.Draw(50);
  cluster.StartMaster(log_node, [this](uint64_t sequence, CommitPoint point) {
    if (!is_serving_ || commit_failure_) return;
    // The origin's log is then the latest, so it is no longer a backup.
    if (log_node_ == kMasterNode) world_.origin_rollback = OriginRollback::kNone;
    RecordCommittedRetries(sequence);
    try {
      core_->HandleCommit(sequence, point);
    } catch (const Error&) {
      commit_failure_ = std::current_exception();
    }
  });
  if (!world.has_takeover) StartPeriodicTimer(10ms, [this] { RunLog(); });
}

MasterProcess::~MasterProcess() = default;

void MasterProcess::DefineProgram() {
  using enum Workload::Program;
  const Workload& workload = world_.workload;
  ensemble_.unit_count = added_count_ = workload.AddsUnits() ? workload.initial_count : workload.unit_count;
  ensemble_.input_type = ensemble_.result_type = ensemble_.shared_input_type = Workload::GetValueType();
  ensemble_.has_custom_fingerprint = true;
  ensemble_.describe_code = [version = world_.program_version] {
    return Fingerprint{{"version", std::to_string(version)}};
  };
  // A master on a host with another ABI describes the ensemble differently.
  ensemble_.make_shared_input = [this](Bytes& output) {
    output.push_back(world_.checks_disks ? 0 : world_.events.Draw(2));
  };
  ensemble_.make_input = [this](uint64_t unit_id, Bytes& output) {
    REQUIRE(unit_id < added_count_, "the input of unit {} was requested before the program added it",
            unit_id);
    world_.workload.MakeInput(unit_id, output);
  };
  ensemble_.list_features = [](uint64_t, std::vector<float>&) {};
  if (workload.program == kTable) return;
  ensemble_.handle_result = [this](uint64_t unit_id, const TypePtr&, ByteView result) {
    if (!IsOutdated()) world_.history.RecordResult(unit_id, result);
    return HandleOutcome(unit_id, true);
  };
  ensemble_.handle_failure = [this](uint64_t unit_id, const std::string&) {
    return HandleOutcome(unit_id, false);
  };
  if (workload.program != kRounds) return;
  ensemble_.plan_next_round = [this](uint64_t unit_count) {
    REQUIRE(handled_results_.size() + handled_failures_.size() == unit_count,
            "a round was planned before the end of {} units", unit_count);
    return AddUnits(world_.workload.initial_count);
  };
}

uint64_t MasterProcess::HandleOutcome(uint64_t unit_id, bool is_saved) {
  REQUIRE(!handled_results_.Contains(unit_id) && !handled_failures_.Contains(unit_id),
          "the program handled unit {} twice", unit_id);
  (is_saved ? handled_results_ : handled_failures_).Insert(unit_id);
  return world_.workload.program == Workload::Program::kResponses ? AddUnits(1) : 0;
}

uint64_t MasterProcess::AddUnits(uint64_t count) {
  count = std::min(count, world_.workload.unit_count - added_count_);
  added_count_ += count;
  return count;
}

void MasterProcess::Kill(bool closes_connections) {
  RankProcess::Kill(closes_connections);
  is_serving_ = false;
  core_.reset();
  world_.log_cluster.StopProcess(log_node_);
}

Process::TimerId MasterProcess::StartTimer(Duration delay, Callback callback) {
  return RankProcess::StartTimer(delay, Guard(std::move(callback)));
}

Process::Callback MasterProcess::Guard(Callback callback) {
  return [this, callback = std::move(callback)] {
    try {
      callback();
    } catch (const Error&) {
      if (is_serving_) RecordGenerations();
      return HandleFailure(std::current_exception());
    }
    if (is_serving_) RecordGenerations();
  };
}

void MasterProcess::HandleFailure(const std::exception_ptr& failure) {
  try {
    std::rethrow_exception(failure);
  } catch (const RestartRequired&) {
    record->SetExitReason(ExitReason::kRestart);
  } catch (const Error& error) {
    exit_state.failure = exit_state.final_message = error.what();
    exit_state.final_state = core_->ClassifyFailure(error);
    LogMessage(error.what());
    const bool is_stop = dynamic_cast<const RunStopped*>(&error) != nullptr;
    const bool has_lost_files =
        world_.has_takeover &&
        context.incarnation <= world_.removal_incarnations[SimulatedLogCluster::kHolderIndexes.at(log_node_)];
    // An origin whose disk is from before the latest revision is a restored backup. The user must adopt the
    // replicas' log, and the launch that does so must not be refused.
    if (log_node_ == kMasterNode &&
        (world_.origin_rollback == OriginRollback::kUnnoticed ||
         world_.origin_rollback == OriginRollback::kRefused) &&
        world_.program_version > 1 &&
        std::string_view(error.what()).find("later revision") != std::string_view::npos) {
      world_.origin_rollback = OriginRollback::kRefused;
      return Exit(kExitFailure);
    }
    // A holder refuses a changed program if the launch that accepts it has not been committed.
    const bool is_expected =
        is_stop ? exit_state.final_state == JobState::kCancelled ||
                      (exit_state.final_state != JobState::kError && world_.program_version > 1)
                : error.code() == ErrorCode::kSystem ||
                      (error.code() == ErrorCode::kCorruption && has_lost_files) ||
                      (error.code() == ErrorCode::kFenced && world_.has_takeover);
    REQUIRE(is_expected, "the master failed: {}", error.what());
  }
  Exit(kExitFailure);
}

void MasterProcess::Exit(int exit_status) {
  exit_state.exit.status = exit_status;
  exit_state.is_finished = record->IsFinished();
  Kill(true);
  if (world_.has_takeover || exit_state.is_finished) return;
  world_.events.Schedule(100ms, [&world = world_] { world.StartMaster(); });
}

void MasterProcess::RunLog() {
  SimulatedLogCluster& cluster = world_.log_cluster;
  if (now() - cluster.now >= 100ms) cluster.AdvanceTime(now() - cluster.now);
  for (uint64_t count = world_.events.Draw(40); count > 0; --count) {
    bool has_stepped = false;
    for (size_t index = 0; index <= kMasterNode; ++index) has_stepped = cluster.RunStep(index) || has_stepped;
    if (!has_stepped) break;
  }
  FollowLog();
}

// As ResultLog::Open and its callbacks.
void MasterProcess::FollowLog() {
  const SimulatedLogCluster::Node& node = world_.log_cluster.GetNode(log_node_);
  if (!node.master) {
    is_serving_ = false;
    if (node.error.value().code() == ErrorCode::kSystem) record->SetMasterFault(MasterFault::kDiskError);
    return HandleFailure(std::make_exception_ptr(*node.error));
  }
  Guard([&] {
    if (commit_failure_) std::rethrow_exception(commit_failure_);
    if (is_serving_) return;
    if (node.master->IsCancelRequested()) MasterCore::ThrowCancellation();
    if (node.master->IsReady()) StartCore();
  })();
}

void MasterProcess::StartCore() {
  History& history = world_.history;
  const LogState& state = GetLog().state();
  RecordCommittedRetries(GetLog().commit_point().position);
  ended_units_ = state.saved_units;
  ended_units_.Insert(state.failed_units);
  generation_count_ = state.generations.generations().size();
  // A master that was paused meanwhile may have a successor already.
  if (GetLog().epoch() > history.latest_epoch || !world_.has_takeover) {
    const RangeSet lost_units = history.acknowledged_units.Subtract(ended_units_);
    REQUIRE(lost_units.empty(), "the acknowledged unit {} was lost", lost_units.front());
    REQUIRE(std::ranges::includes(state.steering.command_ids, history.confirmed_command_ids),
            "a confirmed command was lost");
    history.latest_epoch = GetLog().epoch();
  }
  is_serving_ = true;
  core_->Start(GetLog(), DescribeEnsemble(ensemble_), {});
  StartConnections();
}

// Any event may have given the callback thread work.
void MasterProcess::Flush() {
  if (std::exchange(is_in_callback_step_, false) || !is_serving_ ||
      std::exchange(is_callback_step_scheduled_, true))
    return;
  Post(kCallbackDelay, Guard([this] { RunCallbacks(); }));
}

void MasterProcess::RunCallbacks() {
  is_callback_step_scheduled_ = false;
  MasterCallbacks& callbacks = core_->callbacks();
  try {
    for (int count = 0; count < kCallbackStepCount && !is_in_callback_step_; ++count)
      is_in_callback_step_ = callbacks.has_ended() || !callbacks.RunStep();
  } catch (const InputsChanged& change) {
    throw Violation(fmt::format("the master found changed {}", change.what()));
  }
  if (!callbacks.has_ended() || world_.log_cluster.GetNode(log_node_).is_disk_hung) return;
  const std::optional<JobState> final_state = core_->CheckEnd();
  has_ended_ = final_state.has_value();
  if (!has_ended_ || world_.is_end_held) return;
  const LogState& state = GetLog().state();
  const RangeSet unhandled_units =
      state.saved_units.Subtract(state.withdrawn_units).Subtract(handled_results_);
  REQUIRE(!ensemble_.handle_result || unhandled_units.empty(), "the program has not handled unit {}",
          unhandled_units.front());
  exit_state.final_state = final_state;
  record->SetFinished();
  core_->AnnounceEnd({});
  if (client_) client_->Flush();
  GetLog().Close();
  Exit(kExitSuccess);
}

void MasterProcess::HandleMessage(uint16_t gateway_index, Message message) {
  if (!is_serving_) return;
  if (auto* results = std::get_if<Results>(&message)) {
    const ResultBatch batch = ParseResultBatch(results->tail);
    received_units_[{gateway_index, results->batch_id}] = batch.units;
    if (ShouldCompressBatch(batch)) results->compressed_body = CompressBatch(batch);
  }
  Guard([&] { core_->HandleMessage(gateway_index, message); })();
}

void MasterProcess::HandleDisconnected(uint16_t gateway_index) {
  if (is_serving_) core_->HandleDisconnected(gateway_index);
}

std::string MasterProcess::DescribeProgress() const {
  if (!is_serving_) return "the latest master does not serve: " + exit_state.failure;
  const ResultLog& log = GetLog();
  const RangeSet open_units = RangeSet(0, world_.workload.unit_count).Subtract(ended_units_);
  std::string text =
      fmt::format("open units {}, paused {}, verified {}, written back {}", FormatUnitIds(open_units),
                  log.state().steering.is_paused, log.IsVerified(), log.IsWrittenBack());
  for (const SiteRecord& site : core_->scheduler().sites()) {
    text += fmt::format("; leases {}, session {}, workers {}, running {}, backlog {}",
                        FormatUnitIds(site.leases.units()), site.session.has_value(), site.load.usable_count,
                        site.load.running_count, site.load.backlog_count);
  }
  return text;
}

void MasterProcess::RecordGenerations() {
  const LogState& state = GetLog().state();
  // Gateways drop the results of withdrawn units, like those of retried ones.
  world_.history.retried_units.Insert(state.withdrawn_units);
  const std::vector<Generation>& generations = state.generations.generations();
  for (; generation_count_ < generations.size(); ++generation_count_) {
    const GenerationRecord& generation = generations[generation_count_].record;
    const uint32_t previous_revision =
        generation_count_ == 0 ? 1 : generations[generation_count_ - 1].record.revision;
    ended_units_.Erase(generation.discarded_units);
    RangeSet units = generation.discarded_units;
    // A new revision accepts no result that is on its way.
    if (generation.revision != previous_revision) {
      units.Insert(
          RangeSet(0, world_.workload.unit_count).Subtract(state.saved_units).Subtract(state.failed_units));
    }
    world_.history.RecordGenerationStart(generation.id, units);
  }
}

void MasterProcess::RecordCommittedRetries(uint64_t position) {
  for (const Generation& generation : GetLog().state().generations.generations()) {
    if (generation.position < position) world_.history.RecordGenerationCommit(generation.record.id);
  }
}

bool MasterProcess::IsOutdated() const {
  return world_.history.retry_generation > GetLog().state().generations.GetGeneration();
}

void MasterProcess::RecordAcknowledgement(uint16_t gateway_index,
                                          const BatchAcknowledgement& acknowledgement) {
  RangeSet units;
  acknowledgement.finished_batches.ForEach([&](uint64_t batch_id) {
    const auto batch = received_units_.extract({gateway_index, batch_id});
    if (batch && !acknowledgement.incomplete_batches.Contains(batch_id)) units.Insert(batch.mapped());
  });
  if (IsOutdated()) units.Erase(world_.history.retried_units);
  world_.history.acknowledged_units.Insert(units);
  if (!units.empty() && world_.checks_disks && world_.events.Draw(64) == 0) world_.CheckDurable(units);
}

void MasterProcess::RecordOutcomes(const RangeSet& units) {
  REQUIRE(ended_units_.Intersect(units).empty(), "unit {} has two outcomes",
          ended_units_.Intersect(units).front());
  ended_units_.Insert(units);
}

}  // namespace metacomm::simulation
