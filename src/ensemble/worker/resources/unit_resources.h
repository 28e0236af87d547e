#pragma once

#include "base/system/event_loop.h"
#include "ensemble/ensemble.h"
#include "ensemble/worker/resources/memory_guard.h"
#include "ensemble/worker/resources/node_group.h"
#include "ensemble/worker/resources/node_server.h"
#include "ensemble/worker/resources/resource_ledger.h"

namespace metacomm {

// Returns the variables of a unit on the host `host_name`, whose GPU I it has if bit I of `gpu_mask` is set.
Variables ListResourceVariables(const ResourceNeeds& needs, uint32_t cores_per_worker,
                                const std::string& host_name, const HostResources& host, uint64_t gpu_mask);

// Gives a worker's attempts their cores, memory, GPUs and further nodes, and ends one that exceeds its memory
// or loses a node (docs/internals/resources.md). The computing thread calls it, and holds the loop's mutex.
class UnitResources {
 public:
  struct Callbacks {
    std::function<void(const NodeInvitation&)> send_invitation;
    // Called on the progress thread. The attempt's outcome is `outcome`, whatever its code does from now on.
    std::function<void(const ExecutionOutcome& outcome)> end_attempt;
    std::function<void(uint64_t unit_id)> begin_observation;
    std::function<FenceExecution()> describe_execution;
  };

  // Returns the worker's, or null in any other process.
  static UnitResources* Find();
  // It must live until the process ends. The references must outlive it.
  UnitResources(EventLoop& loop, const ProcessContext& context, bool is_unit_in_process, Callbacks callbacks);

  HostDescription DescribeHost() const { return host_.Describe(context_.host); }
  // Returns the outcome if the attempt cannot begin. It may release `lock` while it waits. A check has not
  // been placed by the dispatcher: it waits for as much of `needs` as this host has, though for all of its
  // GPUs, and has no further node.
  std::optional<ExecutionOutcome> BeginAttempt(uint64_t unit_id, const std::optional<ResourceNeeds>& needs,
                                               bool is_check, std::unique_lock<std::mutex>& lock);
  // Ends the processes on the further nodes, and corrects `outcome`. With `keeps_resources`, an attempt with
  // the same needs follows at once. Returns what those nodes have observed.
  std::vector<AttemptReport> EndAttempt(ExecutionOutcome& outcome, bool keeps_resources,
                                        std::unique_lock<std::mutex>& lock);
  // Must follow the EndAttempt of a unit. See NodeGroup::EndFences.
  std::optional<uint32_t> EndNodeFences(FenceEnding ending, std::unique_lock<std::mutex>& lock);
  // As in FenceExecution, for the running attempt.
  uint64_t GetExecutionId() const { return nodes_ ? nodes_->execution_id() : 0; }
  // As Observer::UpdateFence, for all nodes of the running attempt.
  FenceStatus UpdateFences(uint32_t granted_epoch);
  // Releases what the latest attempt has kept.
  void ReleaseResources();
  // Lends this host to another's attempt, until that ends. Returns what it has observed.
  AttemptReport ServeInvitation(const NodeInvitation& invitation, std::unique_lock<std::mutex>& lock);
  // Whether the program may have initialized CUDA with other GPUs than the latest attempt was to have.
  bool needs_new_process() const { return needs_new_process_; }

  // Of the running attempt. They replace those of this process.
  const Variables& variables() const { return variables_; }
  // In a process that runs the units itself: the names of the variables that it has set or removed since the
  // previous call.
  std::set<std::string> TakeChangedNames() { return std::exchange(changed_names_, {}); }
  // To be put first in its PATH, unless it is empty.
  std::string GetCommandDirectory() const;
  const ResourceNeeds& needs() const { return needs_; }
  // Empty unless it has further nodes.
  const std::optional<NodeGroup>& nodes() const { return nodes_; }
  size_t GetNodeCount() const { return needs_.GetHostCount(); }

 private:
  ResourceAmounts GetAmounts() const { return needs_.GetAmounts(cores_per_worker_); }
  bool AcquireResources(bool is_check, std::unique_lock<std::mutex>& lock);
  void SetVariables();
  void ApplyVariablesToProcess();
  void ScheduleMemoryCheck(Duration interval);
  void ScheduleHeartbeat();
  void EndRunningAttempt(ExecutionOutcome outcome);
  ExecutionOutcome DescribeExcess(uint64_t exceeded_size) const;

  EventLoop& loop_;
  const ProcessContext& context_;
  const bool is_unit_in_process_;
  const Callbacks callbacks_;
  const uint32_t cores_per_worker_;
  const Duration silence_timeout_;  // Of a node. It ends its processes before its unit is re-issued.
  const HostResources host_;
  const std::string slurm_name_;  // Empty unless members may call srun.
  const Variables initial_variables_;
  ResourceLedger ledger_;
  bool has_used_ledger_ = false;
  MemoryGuard memory_{host_, is_unit_in_process_};

  // Of the running attempt, or the latest.
  ResourceNeeds needs_;
  bool has_claim_ = false, is_running_ = false, needs_new_process_ = false;
  uint64_t gpu_mask_ = 0;
  Variables variables_, applied_variables_;
  std::set<std::string> changed_names_;
  std::optional<ResourceNeeds> variable_needs_;  // For which variables_ are valid, with gpu_mask_.
  std::optional<std::string> used_gpus_;  // CUDA_VISIBLE_DEVICES of the earlier attempts in this process.
  std::optional<ExecutionOutcome> forced_outcome_;
  std::optional<NodeGroup> nodes_;
  std::unique_ptr<NodeServer> server_;
  std::optional<EventLoop::TimerId> memory_timer_, heartbeat_timer_;
};

}  // namespace metacomm
