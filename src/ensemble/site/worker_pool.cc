#include "ensemble/site/worker_pool.h"

#include <fmt/format.h>

#include <unordered_set>

namespace metacomm {

void WorkerPool::SetConnection(Worker& worker, std::optional<uint64_t> connection) {
  if (worker.connection) workers_by_connection_.erase(*worker.connection);
  worker.connection = connection;
  worker.requested_count = 0;
  if (connection) workers_by_connection_[*connection] = &worker;
}

WorkerPool::Worker& WorkerPool::AttachWorker(uint64_t connection, const ClientIdentity& identity) {
  const ProcessId id{identity.rank, identity.incarnation};
  Worker& worker = workers_.try_emplace(id, Worker{id, identity.host, &health_[id.rank]}).first->second;
  SetConnection(worker, connection);
  return worker;
}

void WorkerPool::DetachWorker(uint64_t connection, TimePoint now) {
  if (Worker* worker = FindWorker(connection)) {
    SetConnection(*worker, std::nullopt);
    SetStartTime(*worker, now);
  }
}

WorkerPool::Worker* WorkerPool::FindWorker(uint64_t connection) {
  const auto entry = workers_by_connection_.find(connection);
  return entry == workers_by_connection_.end() ? nullptr : entry->second;
}

WorkerPool::Worker* WorkerPool::FindWorker(const ProcessId& id) {
  const auto entry = workers_.find(id);
  return entry == workers_.end() ? nullptr : &entry->second;
}

void WorkerPool::RemoveWorker(const ProcessId& id) {
  if (Worker* worker = FindWorker(id)) SetConnection(*worker, std::nullopt);
  workers_.erase(ProcessId(id));
}

void WorkerPool::RemoveDetachedBefore(TimePoint time) {
  std::erase_if(workers_, [&](const auto& entry) {
    return !entry.second.connection && entry.second.start_time < time;
  });
}

void WorkerPool::SetStartTime(Worker& worker, TimePoint time) {
  worker.start_time = time;
  worker.execution_id = ++execution_count_;
}

void WorkerPool::AddRequest(Worker& worker, uint32_t count) {
  if (count == 0 || std::exchange(worker.requested_count, count) != 0) return;
  waiting_.insert(worker.units.empty() ? waiting_.begin() : waiting_.end(), worker.id);
}

void WorkerPool::RecordSuccess(Worker& worker) {
  Health& health = *worker.health;
  // The units were at fault after all, so it takes many more of them to cause the next probe.
  const bool was_false_alarm =
      worker.is_running_control && IsSuspect(*worker.health) && health.failed_probe_count == 0;
  if (health.failure_score > 0)
    health = {.failure_limit = health.failure_limit * (was_false_alarm ? 2 * kSuspectFailureCount : 1)};
  worker.is_running_control = false;
}

bool WorkerPool::RecordFailure(Worker& worker, ReturnReason reason, const std::string& message,
                               TimePoint now) {
  Health& health = *worker.health;
  const bool is_probe = std::exchange(worker.is_running_control, false) || IsSuspect(*worker.health);

  health.host = worker.host;
  health.reason = message.substr(0, message.find('\n'));

  health.failure_score += reason == ReturnReason::kInterruption ? 1.0 / kLossesPerFailure : 1;
  if (!is_probe) return false;
  health.failure_score = std::max(health.failure_score, health.failure_limit);
  health.next_probe_time =
      now + std::min(timings_.report_interval * (1 << std::min(health.failed_probe_count, 16U)),
                     timings_.silence_timeout);
  if (++health.failed_probe_count > 1) return true;
  LogMessage(
      fmt::format("rank {} on host {} is quarantined: {}", worker.id.rank, worker.host, health.reason));
  // The fault may have hit other workers too, and be over by their next execution.
  for (auto& [rank, other] : health_) {
    for (auto& [unit_id, charge] : other.pending_charges) charge = Charge::kLoss;
  }
  return true;
}

bool WorkerPool::IsAvailable(const Worker& worker) const {
  return worker.connection && !worker.is_draining && !directive_.excluded_hosts.contains(worker.host);
}

bool WorkerPool::IsSuitableFor(const Worker& worker, const AttemptRecord& record, TimePoint now) const {
  // The better workers may all hang.
  const bool has_waited =
      worker.units.empty() && now - worker.start_time > 2 * directive_.unit_time + timings_.jitter_allowance;
  if (has_waited || record.failed_ranks.empty() || trusted_count_ == 0) return true;
  return worker.health->failure_score == 0 &&
         (!record.failed_ranks.Contains(worker.id.rank) || usable_count_ <= record.failed_ranks.size()) &&
         (!record.failed_hosts.contains(worker.host) || usable_host_count_ <= record.failed_hosts.size());
}

void WorkerPool::CountWorkers(SiteLoad& load) {
  std::unordered_set<std::string_view> usable_hosts;
  for (const auto& [id, worker] : workers_) {
    const bool is_running = worker.connection && !worker.units.empty();
    load.running_count += is_running;
    load.assigned_count += worker.units.size();
    if (!IsAvailable(worker)) continue;
    ++load.worker_count;
    if (IsSuspect(*worker.health)) continue;
    ++load.usable_count;
    usable_hosts.insert(worker.host);
    load.idle_count += worker.IsIdle();
    if (worker.health->failure_score > 0) continue;
    ++load.trusted_count;
    load.trusted_running_count += is_running;
  }
  trusted_count_ = load.trusted_count;
  usable_count_ = load.usable_count;
  usable_host_count_ = usable_hosts.size();
  for (const auto& [rank, health] : health_)
    load.needs_evidence = load.needs_evidence || health.failure_score >= health.failure_limit;
}

std::vector<QuarantinedWorkers> WorkerPool::ListQuarantinedWorkers() const {
  std::map<std::string_view, QuarantinedWorkers> hosts;
  for (const auto& [rank, health] : health_) {
    if (health.failed_probe_count > 0 && IsSuspect(health))
      hosts.try_emplace(health.host, QuarantinedWorkers{health.host, {}, health.reason})
          .first->second.ranks.Insert(rank);
  }
  std::vector<QuarantinedWorkers> list;
  list.reserve(hosts.size());
  for (auto& [host, workers] : hosts) list.push_back(std::move(workers));
  return list;
}

RangeSet WorkerPool::GetAssignedUnits() const {
  RangeSet units;
  for (const auto& [id, worker] : workers_) units.Insert(worker.units);
  return units;
}

}  // namespace metacomm
