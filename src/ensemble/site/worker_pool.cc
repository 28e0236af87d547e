#include "ensemble/site/worker_pool.h"

#include <algorithm>

namespace metacomm {
namespace {

// A host with this many failures in a row is avoided for retries, and then slowed down.
constexpr uint32_t kSuspectFailureCount = 3;
constexpr uint32_t kBackoffFailureCount = 8;
constexpr Duration kMaxBackoff = 2s;

}  // namespace

void WorkerPool::SetConnection(Worker& worker, std::optional<uint64_t> connection) {
  if (worker.connection) {
    workers_by_connection_.erase(*worker.connection);
    worker.host->worker_count -= !worker.is_draining;
  }
  worker.connection = connection;
  worker.requested_count = 0;
  if (connection) {
    workers_by_connection_[*connection] = &worker;
    worker.host->worker_count += !worker.is_draining;
  }
}

WorkerPool::Worker& WorkerPool::Attach(uint64_t connection, const ClientIdentity& identity, TimePoint now) {
  const ProcessId id{identity.rank, identity.incarnation};
  Worker& worker = workers_[id];
  if (worker.host == nullptr)
    worker.host = &hosts_.try_emplace(identity.host, Host{identity.host}).first->second;
  worker.id = id;
  worker.progress_time = now;
  SetConnection(worker, connection);
  return worker;
}

void WorkerPool::Detach(uint64_t connection, TimePoint now) {
  if (Worker* worker = FindWorker(connection)) {
    SetConnection(*worker, std::nullopt);
    worker->progress_time = now;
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

void WorkerPool::Remove(const ProcessId& id) {
  if (Worker* worker = FindWorker(id)) SetConnection(*worker, std::nullopt);
  workers_.erase(ProcessId(id));
}

void WorkerPool::RemoveDetachedBefore(TimePoint time) {
  std::erase_if(workers_, [&](const auto& entry) {
    return !entry.second.connection && entry.second.progress_time < time;
  });
}

void WorkerPool::SetDraining(Worker& worker) {
  if (!std::exchange(worker.is_draining, true)) --worker.host->worker_count;
  worker.requested_count = 0;
}

void WorkerPool::AddRequest(Worker& worker, uint32_t count) {
  if (worker.is_draining || std::exchange(worker.requested_count, count) != 0) return;
  if (worker.units.empty()) {
    waiting_.push_front(worker.id);
  } else {
    waiting_.push_back(worker.id);
  }
}

void WorkerPool::RecordFailure(Host& host, TimePoint now) {
  if (++host.consecutive_failure_count < kBackoffFailureCount) return;
  // If every host fails, the units are at fault and nothing is gained by waiting.
  const bool has_better_host = std::ranges::any_of(hosts_, [&](const auto& entry) {
    return entry.second.worker_count > 0 && entry.second.consecutive_failure_count < kSuspectFailureCount;
  });
  const uint32_t exponent = std::min<uint32_t>(host.consecutive_failure_count - kBackoffFailureCount, 10);
  if (has_better_host) host.backoff_end = now + std::min<Duration>(10ms * (1 << exponent), kMaxBackoff);
}

bool WorkerPool::MayRetryOn(const Host& host, const std::set<std::string>& failed_hosts) const {
  const auto get_penalty = [&](const Host& candidate) {
    return 2 * failed_hosts.contains(candidate.name) +
           (candidate.consecutive_failure_count >= kSuspectFailureCount);
  };
  const int penalty = get_penalty(host);
  return failed_hosts.empty() || penalty == 0 || std::ranges::none_of(hosts_, [&](const auto& entry) {
           return entry.second.worker_count > 0 && !IsExcluded(entry.second) &&
                  get_penalty(entry.second) < penalty;
         });
}

}  // namespace metacomm
