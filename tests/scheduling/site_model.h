#pragma once

#include <random>

#include "ensemble/site/site_dispatcher.h"
#include "ensemble/worker/resources/resource_ledger.h"
#include "ensemble/worker/worker_node.h"
#include "job_model.h"

namespace metacomm::scheduling {

// One direction of a site's reliable channel to the master. Control messages overtake bulk ones.
class LinkModel {
 public:
  LinkModel(JobModel& model, const SiteShape& site) : model_(model), site_(site) {}

  void Send(TrafficClass traffic_class, uint64_t size, std::function<void()> deliver);
  // Sends a control message that is late by up to SiteShape::report_jitter.
  void SendReport(uint64_t size, std::function<void()> deliver);
  uint64_t control_size() const { return control_size_; }

 private:
  JobModel& model_;
  const SiteShape& site_;
  double bulk_end_ = 0, control_end_ = 0, report_end_ = 0;
  std::minstd_rand random_{1};
  uint64_t control_size_ = 0;
};

// A site with one gateway, which never fails, and its workers.
class SiteModel : private DispatcherEnvironment {
 public:
  SiteModel(JobModel& model, SiteIndex index);
  ~SiteModel() override;

  void SendFromMaster(const SessionId& session, const Message& message);
  void ResetSession();
  std::vector<LeaseMirror> GetMirrorSnapshot() const { return state_.GetMirrorSnapshot(); }
  // Starts a dispatcher of the next term from `snapshot`.
  void ReplaceDispatcher(const std::vector<LeaseMirror>& snapshot);
  // Until the next ReplaceDispatcher, every second worker follows a dispatcher with a copy of the leases.
  void AddRivalDispatcher();
  // Loses the leases and inputs, but keeps the results, as a spool does.
  void RestartGateway();
  // Without a notice, the worker's death is noticed by its silence, and it does not restart.
  void EndWorker(uint32_t worker_index, std::optional<ExitNotice> notice);

  const LinkModel& uplink() const { return uplink_; }

  // Of the units and invitations for which a host lacked the resources.
  uint64_t host_refusal_count() const { return host_refusal_count_; }
  uint64_t backlog_size() const { return backlog_size_; }
  uint64_t max_backlog_size() const { return max_backlog_size_; }

 private:
  class Worker;

  uint32_t GetHostIndex(uint32_t worker_index) const {
    return worker_index / (shape_.host_size.core_count > 0 ? shape_.host_size.core_count : 4);
  }
  SiteDispatcher& GetDispatcher(const Worker& worker);
  void StartWorker(uint32_t worker_index, uint32_t restart_count);
  // These are for SiteShape::hosts_per_allocation.
  uint32_t GetAllocationIndex(uint32_t worker_index) const {
    return GetHostIndex(worker_index) / shape_.hosts_per_allocation;
  }
  bool IsHostDown(uint32_t host_index) const;
  void RenewAllocation(uint32_t allocation_index);
  void StartAllocatedWorker(uint32_t worker_index);
  void HandleWorkerMessage(Worker& worker, const Message& message);
  void RelayResults(Worker& worker, const Results& results);
  void UpdateBacklog(BacklogUpdate update);
  void DispatchUnits();

  void Send(const Peer& peer, TrafficClass traffic_class, const Message& message) override;
  std::vector<LinkReport> GetLinkReports() override;

  JobModel& model_;
  const SiteShape& shape_;
  ProcessContext context_;
  LinkModel downlink_, uplink_;
  SiteState state_;
  uint64_t term_ = 0;
  std::optional<SiteDispatcher> dispatcher_;
  SiteState rival_state_;
  std::optional<SiteDispatcher> rival_;
  std::map<uint32_t, TimePoint> host_deadlines_;  // Only of hosts with resources.
  struct Allocation {
    TimePoint deadline;
    bool is_pending = false, is_released = false;
  };
  std::map<uint32_t, Allocation> allocations_;
  uint64_t host_refusal_count_ = 0;
  Alarm alarm_;
  std::vector<std::unique_ptr<Worker>> processes_;  // By connection. Dead ones stay.
  std::vector<Worker*> workers_;                    // By worker index.
  uint64_t backlog_size_ = 0, max_backlog_size_ = 0;
  TimePoint prune_time_;
  std::map<uint64_t, double> checkpoint_seconds_;  // The progress of each unit.
};

}  // namespace metacomm::scheduling
