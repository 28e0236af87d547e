#include "world.h"

namespace metacomm::simulation {

WorkerProcess::WorkerProcess(World& world, ProcessContext context)
    : RankProcess(world, std::move(context)),
      node_(this->context, SerializeType(*Workload::GetValueType()), *this) {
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

}  // namespace metacomm::simulation
