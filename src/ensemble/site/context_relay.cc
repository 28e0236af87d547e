#include "ensemble/site/context_relay.h"

#include <algorithm>

namespace metacomm {
namespace {

// One exit for a fresh process, and three failed attempts.
constexpr int kMaxExitCount = 4;
// A host may lack the model.
constexpr int kMaxHostCount = 3;

}  // namespace

WorkerActivity ContextRelay::GetActivity(uint64_t connection) const {
  return dispatcher_ ? dispatcher_->GetActivity(connection, hosts_.at(connection)) : WorkerActivity::kBusy;
}

void ContextRelay::AssignTask(Context& context, uint64_t connection) {
  context.assigned_connection = connection;
  // In the class of the description, so that a fresh worker has the task before its first unit.
  environment_.Send(connection, TrafficClass::kBulk, context.task.value());
}

void ContextRelay::HandleTask(const ContextTask& task) {
  Context& context = contexts_[task.context_id];
  if (task.is_probe) {
    const bool has_worker = std::ranges::any_of(context.connections, [&](uint64_t connection) {
      return GetActivity(connection) != WorkerActivity::kExcluded;
    });
    return send_to_master_(
        {.context_id = task.context_id, .activity = {{has_worker, context.task.has_value()}}});
  }
  if (task.stage == ReproductionStage::kEnded) {
    if (std::exchange(context.task, std::nullopt) &&
        context.connections.contains(context.assigned_connection))
      environment_.Send(context.assigned_connection, TrafficClass::kBulk, task);
    return;
  }
  const bool is_repeated = context.task && context.task->id == task.id;
  // The answer may have crossed the repetition.
  if (task.is_exclusive && std::exchange(context.exclusive_task_id, task.id) == task.id) {
    if (is_repeated && !context.connections.contains(context.assigned_connection))
      send_to_master_({.task_id = std::exchange(context.task, std::nullopt)->id,
                       .context_id = task.context_id,
                       .is_lost = true});
    return;
  }
  context.task = task;
  if (!is_repeated) context.exit_count = 0;
  // A worker that has not answered may hang.
  SelectWorker(context, context.assigned_connection + (is_repeated ? 1 : 0));
}

bool ContextRelay::HasUntriedHost(const Context& context) const {
  return std::ranges::any_of(context.connections, [&](uint64_t connection) {
    return !context.failed_hosts.contains(hosts_.at(connection)) &&
           GetActivity(connection) != WorkerActivity::kExcluded;
  });
}

void ContextRelay::SelectWorker(Context& context, uint64_t first_connection) {
  if (!HasUntriedHost(context)) context.failed_hosts.clear();
  std::vector<uint64_t> connections(context.connections.begin(), context.connections.end());
  std::erase_if(connections,
                [&](uint64_t connection) { return context.failed_hosts.contains(hosts_.at(connection)); });
  std::ranges::rotate(connections, std::ranges::lower_bound(connections, first_connection));
  const std::optional<ResourceNeeds>& needs = context.task.value().needs;
  const auto next = std::ranges::min_element(connections, {}, [&](uint64_t connection) {
    const WorkerActivity activity = GetActivity(connection);
    const bool is_too_small = needs && dispatcher_ && !dispatcher_->FitsHost(connection, *needs);
    return std::tuple(activity == WorkerActivity::kExcluded, is_too_small, activity);
  });
  if (next == connections.end() || GetActivity(*next) == WorkerActivity::kExcluded) return;
  AssignTask(context, *next);
  if (dispatcher_) dispatcher_->PreemptCopy(*next);
}

bool ContextRelay::HandleWorkerMessage(uint64_t connection, const std::string& host, const Message& message) {
  if (const auto* announcement = std::get_if<ContextAnnouncement>(&message)) {
    hosts_[connection] = host;
    context_ids_[connection] = announcement->context_id;
    Context& context = contexts_[announcement->context_id];
    const bool is_assigned = context.connections.contains(context.assigned_connection) &&
                             GetActivity(context.assigned_connection) != WorkerActivity::kExcluded;
    context.connections.insert(connection);
    if (context.task && !is_assigned && !context.failed_hosts.contains(host) &&
        GetActivity(connection) != WorkerActivity::kExcluded)
      AssignTask(context, connection);
    return true;
  }
  const auto* result = std::get_if<ContextResult>(&message);
  if (result == nullptr) return false;
  std::optional<ContextTask>& task = contexts_[result->context_id].task;
  if (task && task->id == result->task_id) task.reset();
  send_to_master_(*result);
  return true;
}

void ContextRelay::RemoveWorker(uint64_t connection) {
  const auto id = context_ids_.extract(connection);
  if (!id) return;
  const auto host = hosts_.extract(connection);
  Context& context = contexts_[id.mapped()];
  context.connections.erase(connection);
  if (context.task && context.assigned_connection == connection &&
      ++context.exit_count % kMaxExitCount == 0) {
    context.failed_hosts.insert(host.mapped());
    if (context.exit_count < kMaxHostCount * kMaxExitCount && HasUntriedHost(context)) {
      SelectWorker(context, connection);
    } else {
      send_to_master_({std::exchange(context.task, std::nullopt)->id, id.mapped()});
    }
  }
  if (!context.task && context.connections.empty()) contexts_.erase(id.mapped());
}

}  // namespace metacomm
