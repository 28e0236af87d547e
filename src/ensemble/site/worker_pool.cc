#include "ensemble/site/worker_pool.h"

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
  ordered_workers_.clear();
  Worker& worker = workers_.try_emplace(id, Worker{id, identity.host, &breakers_[id.rank]}).first->second;
  SetConnection(worker, connection);
  return worker;
}

void WorkerPool::DetachWorker(uint64_t connection, TimePoint now) {
  if (Worker* worker = FindWorker(connection)) {
    SetConnection(*worker, std::nullopt);
    worker->detach_time = now;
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
  Worker* worker = FindWorker(id);
  if (worker == nullptr) return;
  SetConnection(*worker, std::nullopt);
  const auto rank = id.rank;
  const bool has_history =
      worker->breaker->failure_score > 0 || worker->breaker->threshold != kBreakerThreshold;
  workers_.erase(ProcessId(id));
  ordered_workers_.clear();
  // Each allocation brings new ranks, and a check visits every breaker.
  const auto other = workers_.lower_bound({rank, 0});
  if (!has_history && (other == workers_.end() || other->first.rank != rank)) breakers_.erase(rank);
}

void WorkerPool::RemoveDetachedBefore(TimePoint time) {
  ordered_workers_.clear();
  std::erase_if(workers_, [&](const auto& entry) {
    return !entry.second.connection && entry.second.detach_time < time;
  });
}

std::vector<ProcessId> WorkerPool::ListExpiredWorkers(TimePoint now) const {
  std::vector<ProcessId> ids;
  for (const auto& [id, worker] : workers_) {
    if (!worker.connection && worker.deadline && now >= *worker.deadline) ids.push_back(id);
  }
  return ids;
}

void WorkerPool::SetStartTime(Worker& worker, TimePoint time) {
  worker.start_time = time;
  worker.execution_id = ++execution_count_;
}

void WorkerPool::AddRequest(Worker& worker, uint32_t count) {
  if (count == 0 || std::exchange(worker.requested_count, count) != 0) return;
  waiting_.insert(worker.units.empty() ? waiting_.begin() : waiting_.end(), worker.id);
}

bool WorkerPool::IsAvailable(const Worker& worker) const {
  return worker.connection && !worker.is_draining && !directive_.excluded_hosts.contains(worker.host);
}

bool WorkerPool::IsSuitableFor(const Worker& worker, const AttemptRecord& record, TimePoint now) const {
  // The better workers may all hang.
  const bool has_waited =
      worker.units.empty() && now - worker.start_time > 2 * directive_.unit_time + timings_.jitter_allowance;
  if (has_waited || record.failed_ranks.empty() || !has_healthy_worker_) return true;
  return worker.breaker->failure_score == 0 &&
         (!record.failed_ranks.Contains(worker.id.rank) || usable_count_ <= record.failed_ranks.size()) &&
         (!record.failed_hosts.contains(worker.host) || usable_host_count_ <= record.failed_hosts.size());
}

void WorkerPool::CountWorkers(SiteLoad& load) {
  std::unordered_set<std::string_view> usable_hosts;
  std::string_view previous_host;
  std::optional<Duration> time_limit;
  for (const auto& [id, worker] : workers_) {
    load.running_count += worker.connection && !worker.units.empty();
    load.assigned_count += worker.units.size();
    if (!IsAvailable(worker)) continue;
    // A worker reports its limit with its first request.
    if (worker.requested_count > 0 || !worker.units.empty())
      time_limit = std::max(time_limit.value_or(0s), worker.time_limit);
    ++load.worker_count;
    if (IsOpen(*worker.breaker)) continue;
    ++load.usable_count;
    load.idle_count += worker.IsIdle();
    if (std::exchange(previous_host, worker.host) != worker.host) usable_hosts.insert(worker.host);
    load.has_healthy_worker |= worker.breaker->failure_score == 0;
  }
  load.time_limit = time_limit.value_or(load.time_limit);
  has_healthy_worker_ = load.has_healthy_worker;
  usable_count_ = load.usable_count;
  usable_host_count_ = usable_hosts.size();
  for (const auto& [rank, breaker] : breakers_) load.needs_health_check |= IsOpen(breaker);
}

HostCounts WorkerPool::CountHosts() const {
  HostCounts hosts;
  std::unordered_set<uint64_t> host_ids;
  uint64_t previous_id = 0;
  for (const auto& [id, worker] : workers_) {
    const HostDescription& host = worker.host_description;
    if (host.id == previous_id || host.size.core_count == 0 || !IsAvailable(worker) ||
        IsOpen(*worker.breaker))
      continue;
    previous_id = host.id;
    if (host_ids.insert(host.id).second) ++hosts[host.size];
  }
  return hosts;
}

std::vector<QuarantinedWorkers> WorkerPool::ListQuarantinedWorkers() const {
  std::map<std::string_view, QuarantinedWorkers> hosts;
  for (const auto& [rank, breaker] : breakers_) {
    if (breaker.failed_check_count > 0 && IsOpen(breaker))
      hosts.try_emplace(breaker.host, QuarantinedWorkers{breaker.host, {}, breaker.reason})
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
