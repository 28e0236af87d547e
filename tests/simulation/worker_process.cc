#include "world.h"

namespace metacomm::simulation {

WorkerProcess::WorkerProcess(World& world, ProcessContext context)
    : RankProcess(world, std::move(context)),
      node_(this->context, SerializeType(*Workload::GetValueType()), *this) {
  StartConnections();
}

// The observer outlives its rank, but not its host.
void WorkerProcess::Kill(bool closes_connections) {
  RankProcess::Kill(closes_connections);
  if (writer_ && closes_connections) writer_->fence.Release();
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
    const Duration duration = world_.workload.GetDuration(unit->id, context.site);
    if (world_.workload.has_side_effects) {
      const uint64_t generation = node_.DescribeExecution().generation;
      writer_.emplace(Writer{*unit, execution_id,
                             UnitFence(world_.files.tokens, unit->id, generation, context.site),
                             world_.files.BeginExecution(execution_id, unit->id, generation, context.site),
                             duration, duration * (unit->id % 3) / 2});
      Post(0s, [this] { StepWriter(); });
    } else {
      Post(duration, [this, unit, execution_id] { EndUnit(unit->id, unit->input, execution_id); });
    }
  }
  node_.Flush();
  if (node_.IsDrained()) world_.EndWorker(*this, ExitNotice{}, 100ms);
  if (!node_.NeedsTick() || std::exchange(is_tick_scheduled_, true)) return;
  Post(WorkerNode::kTickInterval, [this] {
    is_tick_scheduled_ = false;
    node_.SetFenceStatus(writer_ ? writer_->status : FenceStatus(), now());
    node_.Tick(now());
  });
}

void WorkerProcess::StepWriter() {
  constexpr Duration kStepTime = 200ms;
  Writer& writer = writer_.value();
  for (size_t index = 0; index < writer.open_count; ++index)
    world_.files.WriteFile(writer.execution_id, writer.directories[index]);
  writer.fence.GrantEpoch(node_.granted_epoch());
  if (now() >= writer.poll_time + kFencePollInterval) {
    writer.poll_time = now();
    if (writer.fence.IsOutranked()) {
      running_unit.reset();
      return world_.EndWorker(*this, ExitNotice{.is_requested = true}, 50ms);
    }
  }
  writer.status = {};
  while (writer.remaining_time <= writer.write_time && writer.open_count < writer.directories.size()) {
    const std::string& directory = writer.directories[writer.open_count];
    if (!writer.fence.AdmitAccess(directory, FileAccess::kOverwrite, now())) {
      const std::optional<FenceToken>& blocker = writer.fence.blocker();
      writer.status = blocker ? FenceStatus{true, blocker->epoch, blocker->site} : FenceStatus{true};
      return Post(kStepTime, [this] { StepWriter(); });
    }
    world_.files.TruncateFile(writer.execution_id, directory);
    ++writer.open_count;
    node_.RecordSideEffects();
  }
  if (writer.remaining_time == 0s) return EndUnit(writer.unit.id, writer.unit.input, writer.execution_id);
  const Duration step_time =
      std::min(kStepTime, writer.remaining_time - (writer.open_count == 0 ? writer.write_time : 0s));
  writer.remaining_time -= step_time;
  Post(step_time, [this] { StepWriter(); });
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
  } else if (const std::optional<uint32_t> epoch = writer_ ? writer_->fence.Finish(true) : 0) {
    writer_.reset();
    Bytes result = world_.workload.MakeResult(unit_id, input, execution_id);
    computed_units.Insert(unit_id);
    node_.SetFenceEpoch(*epoch);
    node_.FinishUnit(result, now());
  } else {
    node_.FailUnit(ReturnReason::kUnstarted, "");
  }
  if (writer_) writer_->fence.Release();
  writer_.reset();
}

}  // namespace metacomm::simulation
