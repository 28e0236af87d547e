#pragma once

#include <deque>
#include <unordered_map>

#include "ensemble/protocol/messages.h"
#include "wire/identity.h"

namespace metacomm {

// A dispatcher's record of its site's workers: their units, their requests and the health of their hosts.
class WorkerPool {
 public:
  struct Host {
    std::string name;
    uint32_t worker_count = 0;  // Connected and not draining.
    uint32_t consecutive_failure_count = 0;
    TimePoint backoff_end;
  };
  struct Worker {
    ProcessId id;
    Host* host = nullptr;
    std::optional<uint64_t> connection;
    RangeSet units;  // Assigned and not yet delivered or returned.
    uint32_t requested_count = 0;
    bool is_draining = false;
    TimePoint progress_time;  // When it last reported, received work while idle, or lost its connection.
  };

  Worker& Attach(uint64_t connection, const ClientIdentity& identity, TimePoint now);
  void Detach(uint64_t connection, TimePoint now);
  // Return null for an unknown worker.
  Worker* FindWorker(uint64_t connection);
  Worker* FindWorker(const ProcessId& id);
  void Remove(const ProcessId& id);
  // Removes the workers that have had no connection since before `time`.
  void RemoveDetachedBefore(TimePoint time);

  void SetDraining(Worker& worker);
  void AddRequest(Worker& worker, uint32_t count);
  // Offers each waiting worker, idle ones first, to `serve`, which returns false to stop. A worker waits
  // until its requested_count is cleared.
  template <typename Function>
  void ServeRequests(Function&& serve) {
    std::vector<ProcessId> unserved;
    for (bool has_work = true; has_work && !waiting_.empty();) {
      Worker* worker = FindWorker(waiting_.front());
      waiting_.pop_front();
      if (worker == nullptr || worker->requested_count == 0) continue;
      has_work = serve(*worker);
      if (worker->requested_count != 0) unserved.push_back(worker->id);
    }
    waiting_.insert(waiting_.begin(), unserved.begin(), unserved.end());
  }

  void RecordFailure(Host& host, TimePoint now);
  void SetExcludedHosts(std::set<std::string> hosts) { excluded_hosts_ = std::move(hosts); }
  bool IsExcluded(const Host& host) const { return excluded_hosts_.contains(host.name); }
  // Whether `host` may run a unit that has already failed on `failed_hosts`: no better host has workers.
  bool MayRetryOn(const Host& host, const std::set<std::string>& failed_hosts) const;

  const std::map<ProcessId, Worker>& workers() const { return workers_; }

 private:
  void SetConnection(Worker& worker, std::optional<uint64_t> connection);

  std::map<ProcessId, Worker> workers_;
  std::unordered_map<uint64_t, Worker*> workers_by_connection_;
  std::map<std::string, Host> hosts_;
  std::set<std::string> excluded_hosts_;
  std::deque<ProcessId> waiting_;
};

}  // namespace metacomm
