#include "ensemble/master/generations/retry_request.h"
#include "result_log/reader/verification.h"
#include "world.h"

namespace metacomm::simulation {
namespace {

constexpr size_t kMasterNode = SimulatedLogCluster::kMasterNode;

SharedBytes GetTypeDescription() { return SharedBytes::Copy(AsBytes("opaque to the scheduler")); }

}  // namespace

WorkerProcess::WorkerProcess(World& world, ProcessContext context)
    : RankProcess(world, std::move(context)), node_(this->context, GetTypeDescription(), *this) {
  StartConnections();
}

void WorkerProcess::Send(uint16_t gateway_index, const Message& message) {
  if (const auto* results = std::get_if<Results>(&message)) sent_batches_[results->batch_id] = results->tail;
  if (const auto* unit_return = std::get_if<UnitReturn>(&message)) queued_units.Erase(unit_return->units);
  SendToGateway(gateway_index, message);
}

void WorkerProcess::HandleMessage(uint16_t gateway_index, Message message) {
  if (const auto* acknowledgement = std::get_if<BatchAcknowledgement>(&message)) {
    acknowledgement->finished_batches.ForEach([&](uint64_t batch_id) {
      const auto batch = sent_batches_.extract(batch_id);
      if (!batch || acknowledgement->incomplete_batches.Contains(batch_id)) return;
      const RangeSet units = ParseResultBatch(batch.mapped()).units.Subtract(world_.history.retried_units);
      REQUIRE(units.Subtract(world_.history.acknowledged_units).empty(),
              "a gateway acknowledged unit {} before the master", units.front());
      computed_units.Erase(units);
    });
    const RangeSet& spooled = acknowledgement->spooled_batches;
    if (!spooled.empty() && world_.checks_disks && world_.events.Draw(16) == 0 &&
        sent_batches_.contains(spooled.back())) {
      const SharedBytes& batch = sent_batches_.at(spooled.back());
      const ResultBatch parsed = ParseResultBatch(batch);
      if (!parsed.fragment && parsed.units.Intersect(world_.history.acknowledged_units).empty() &&
          parsed.units.Intersect(world_.history.retried_units).empty())
        world_.CheckSpooled({context.site, gateway_index}, batch);
    }
  }
  if (const auto* assignment = std::get_if<Assignment>(&message))
    queued_units.Insert(GetUnits(assignment->inputs));
  node_.HandleMessage(gateway_index, std::move(message));
}

void WorkerProcess::Flush() {
  if (const std::optional<WorkerNode::Unit> unit = node_.StartUnit(now())) {
    running_unit = unit->id;
    queued_units.Erase(unit->id);
    const uint64_t execution_id = world_.history.RecordStart(unit->id, now());
    Post(world_.workload.GetDuration(unit->id, context.site),
         [this, unit, execution_id] { EndUnit(unit->id, unit->input, execution_id); });
  }
  node_.Flush();
  if (node_.IsDrained()) world_.EndWorker(*this, ExitNotice{}, 100ms);
  if (!node_.NeedsTick() || std::exchange(is_tick_scheduled_, true)) return;
  Post(WorkerNode::kTickInterval, [this] {
    is_tick_scheduled_ = false;
    node_.Tick(now());
  });
}

void WorkerProcess::EndUnit(uint64_t unit_id, ByteView input, uint64_t execution_id) {
  using Behaviour = Workload::Behaviour;
  const Behaviour behaviour = world_.workload.GetBehaviour(unit_id);
  if (behaviour == Behaviour::kCrashes) return world_.EndWorker(*this, ExitNotice{.signal = 11}, 50ms);
  running_unit.reset();
  if (behaviour == Behaviour::kFails ||
      (behaviour == Behaviour::kFailsOnce && world_.history.GetExecutionCount(unit_id) == 1)) {
    node_.FailUnit(ReturnReason::kFailure, "the model failed");
  } else if (behaviour == Behaviour::kFitsNoSite ||
             (behaviour == Behaviour::kFitsOneSite && context.site != world_.workload.widest_site)) {
    node_.FailUnit(ReturnReason::kRefusal, "the value is too large");
  } else {
    Bytes result = world_.workload.MakeResult(unit_id, input, execution_id);
    computed_units.Insert(unit_id);
    node_.FinishUnit(result, now());
  }
}

MasterProcess::MasterProcess(World& world, ProcessContext context, size_t log_node)
    : RankProcess(world, std::move(context)), log_node_(log_node) {
  SimulatedLogCluster& cluster = world.log_cluster;
  cluster.GetNode(log_node).disk.ClearFailures();
  // The master's clock, from which it derives a lower bound of its epoch, may have stepped either way.
  cluster.replication_options.minimum_epoch = 1 + world.events.Draw(50);
  cluster.StartMaster(log_node, [this](uint64_t sequence, CommitPoint point) {
    if (!node_) return;
    commit_count = commit_count % 255 + 1;
    RecordCommittedRetries(*world_.log_cluster.GetNode(log_node_).master, sequence);
    node_->HandleCommit(sequence, point);
  });
  StartPeriodicTimer(10ms, [this] {
    clock_.Update(now());
    if (!world_.has_takeover) RunLog();
  });
}

void MasterProcess::Kill(bool closes_connections) {
  RankProcess::Kill(closes_connections);
  node_.reset();
  world_.log_cluster.StopProcess(log_node_);
}

void MasterProcess::ExitWith(Exit reason) {
  exit = reason;
  Kill(true);
  if (world_.has_takeover) return;
  REQUIRE(reason == Exit::kDiskError, "the only master was fenced");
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

void MasterProcess::FollowLog() {
  const SimulatedLogCluster::Node& node = world_.log_cluster.GetNode(log_node_);
  if (!node.master) {
    const ErrorCode code = node.error->code();
    REQUIRE(code == ErrorCode::kSystem || code == ErrorCode::kFenced, "the log failed: {}",
            node.error->what());
    ExitWith(code == ErrorCode::kFenced ? Exit::kFenced : Exit::kDiskError);
  } else if (node.master->IsCancelRequested()) {
    ExitWith(Exit::kCancelled);
  } else if (!node_ && node.master->IsReady()) {
    StartNode(*node.master);
  } else if (node_) {
    ApplySteering(*node.master);
  }
}

void MasterProcess::ApplySteering(LogMaster& log) {
  const SteeringState& steering = log.state().steering;
  node_->scheduler().SetControl(steering.is_paused, steering.excluded_hosts);
  node_->ApplyUnitLimit();
  // Gateways drop the results of withdrawn units, like those of retried ones.
  world_.history.retried_units.Insert(log.state().withdrawn_units);
  AddUnits();
  for (const RetryRequest& request : std::vector(steering.pending_retries)) {
    const GenerationRecord generation = PlanRetry(log.state(), request).generation;
    Flush();  // The acknowledgements that precede the retry.
    node_->BeginGeneration(generation);
    handled_units_.Erase(generation.discarded_units);
    world_.history.RecordGenerationStart(log.state().generations.GetGeneration());
  }
}

void MasterProcess::AddUnits() {
  LogMaster& log = *world_.log_cluster.GetNode(log_node_).master;
  const Workload& workload = world_.workload;
  const uint64_t stored_count = log.state().job->unit_count;
  const uint64_t unit_count =
      std::min(workload.concurrent_count + handled_units_.size(), workload.unit_count);
  if (unit_count > stored_count) log.AppendAddition({AdditionKind::kResponse, stored_count, unit_count});
  if (open_unit_count_ < log.state().job->unit_count)
    node_->scheduler().OpenUnits(open_unit_count_ = log.state().job->unit_count);
}

void MasterProcess::RecordCommittedRetries(const LogMaster& log, uint64_t position) {
  for (const Generation& generation : log.state().generations.generations()) {
    if (generation.position < position)
      world_.history.RecordRetry(generation.record.id, generation.record.discarded_units);
  }
}

bool MasterProcess::IsOutdated() const {
  return world_.history.retry_generation >
         world_.log_cluster.GetNode(log_node_).master->state().generations.GetGeneration();
}

void MasterProcess::StartNode(LogMaster& log) {
  History& history = world_.history;
  RecordCommittedRetries(log, log.commit_point().position);
  handled_units_ = log.state().saved_units;
  handled_units_.Insert(log.state().failed_units);
  // A master that was paused meanwhile may have a successor already.
  if (log.epoch() > history.latest_epoch || !world_.has_takeover) {
    const RangeSet lost_units = history.acknowledged_units.Subtract(handled_units_);
    REQUIRE(lost_units.empty(), "the acknowledged unit {} was lost", lost_units.front());
    REQUIRE(std::ranges::includes(log.state().steering.command_ids, history.confirmed_command_ids),
            "a confirmed command was lost");
    history.latest_epoch = log.epoch();
  }
  commit_count = 1;
  const Workload& workload = world_.workload;
  const uint64_t unit_count = workload.concurrent_count > 0 ? workload.concurrent_count : workload.unit_count;
  if (!log.state().job) log.AppendJob({.unit_count = unit_count, .round_ends = {unit_count}});
  // A master on a host with another ABI describes the ensemble differently.
  const EnsembleDescription ensemble{.hash = world_.checks_disks ? 1 : 1 + world_.events.Draw(2)};
  node_.emplace(context.job, log, ensemble, static_cast<MasterEnvironment&>(*this), false,
                clock_.GetTime(now()));
  AddUnits();
  ApplySteering(log);
  StartConnections();
}

std::string MasterProcess::DescribeProgress() const {
  if (!node_) return "the latest master does not serve";
  const LogMaster& log = *world_.log_cluster.GetNode(log_node_).master;
  const RangeSet open_units = RangeSet(0, world_.workload.unit_count).Subtract(handled_units_);
  std::string text =
      fmt::format("open units {}, paused {}, verified {}, written back {}", FormatUnitIds(open_units),
                  log.state().steering.is_paused, log.IsVerified(), log.IsWrittenBack());
  for (const SiteRecord& site : node_->scheduler().sites()) {
    text += fmt::format("; leases {}, session {}, workers {}, running {}, backlog {}",
                        FormatUnitIds(site.leases.units()), site.session.has_value(), site.load.usable_count,
                        site.load.running_count, site.load.backlog_count);
  }
  return text;
}

bool MasterProcess::HasEnded() const {
  if (!node_ || !node_->HasAllOutcomes(world_.workload.unit_count)) return false;
  const LogMaster& log = *world_.log_cluster.GetNode(log_node_).master;
  return log.state().steering.pending_retries.empty() &&
         log.state().steering.GetUnitLimit() == log.state().GetUnitLimit() && log.IsVerified() &&
         log.IsWrittenBack();
}

void MasterProcess::HandleMessage(uint16_t gateway_index, Message message) {
  if (!node_) return;
  if (const auto* results = std::get_if<Results>(&message)) {
    received_units_[{gateway_index, results->batch_id}] = ParseResultBatch(results->tail).units;
  }
  if (const auto* envelope = std::get_if<SiteEnvelope>(&message);
      envelope != nullptr && !std::holds_alternative<DirectiveRequest>(DecodeMessage(envelope->tail))) {
    contact_times_[envelope->session.gateway.site] = now();
  }
  try {
    node_->HandleMessage(gateway_index, message, clock_.GetTime(now()));
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kFenced) throw;
    ExitWith(Exit::kFenced);
  }
}

void MasterProcess::HandleDisconnected(uint16_t gateway_index) { node_->HandleDisconnected(gateway_index); }

void MasterProcess::Send(uint16_t gateway_index, const Message& message) {
  if (const auto* acknowledgement = std::get_if<BatchAcknowledgement>(&message)) {
    RangeSet units;
    acknowledgement->finished_batches.ForEach([&](uint64_t batch_id) {
      const auto batch = received_units_.extract({gateway_index, batch_id});
      if (batch && !acknowledgement->incomplete_batches.Contains(batch_id)) units.Insert(batch.mapped());
    });
    if (IsOutdated()) units.Erase(world_.history.retried_units);
    world_.history.acknowledged_units.Insert(units);
    if (!units.empty() && world_.checks_disks && world_.events.Draw(64) == 0) world_.CheckDurable(units);
  }
  SendToGateway(gateway_index, message);
}

void MasterProcess::RecordCopies(const RangeSet& units, SiteIndex site) {
  units.ForEach([&](uint64_t unit_id) {
    const auto previous = copy_sites_.find(unit_id);
    const TimePoint start_time = now() - SchedulerTimings().silence_timeout;
    if (previous != copy_sites_.end() && contact_times_[previous->second] <= start_time &&
        world_.history.cut_end_times[previous->second] > start_time) {
      ++world_.history.cut_copy_counts[unit_id];
    }
    copy_sites_[unit_id] = site;
  });
}

void MasterProcess::MakeInputs(InputRequest request) {
  if (request.kind == LeaseKind::kCopy) RecordCopies(request.units, request.session.gateway.site);
  Post(200us, [this, request = std::move(request)] {
    const auto make_input = [&](uint64_t unit_id, Bytes& output) {
      world_.workload.MakeInput(unit_id, output);
    };
    node_->HandleInputs(request, MakeInputBlocks(request.units, make_input, request.size_limit),
                        100ns * request.units.size(), clock_.GetTime(now()));
  });
}

void MasterProcess::RecordHandled(const RangeSet& units) {
  REQUIRE(handled_units_.Intersect(units).empty(), "unit {} has two outcomes",
          handled_units_.Intersect(units).front());
  handled_units_.Insert(units);
}

void MasterProcess::HandleSaved(const ResultBatch& batch, const RangeSet& units,
                                const std::vector<uint64_t>& /*positions*/) {
  RecordHandled(units);
  if (batch.fragment || IsOutdated()) return;
  batch.ForEachResult([&](uint64_t unit_id, ByteView result) {
    if (units.Contains(unit_id)) world_.history.RecordResult(unit_id, result);
  });
}

void MasterProcess::HandleFailed(const UnitFailure& failure) {
  RecordHandled(RangeSet::Of(failure.unit_id));
  world_.history.RecordFailure(failure.unit_id, failure.message);
}

void MasterProcess::Flush() {
  if (node_) node_->Flush(clock_.GetTime(now()));
}

}  // namespace metacomm::simulation
