// The memory and GPUs that a request asks for, given the members that wait. No I/O.
#pragma once

#include "launcher/batch/allocation_plan.h"
#include "launcher/batch/site_demand.h"

namespace metacomm {

// Of each node. 0 leaves the resource to the batch system's default.
struct NodeResources {
  uint64_t memory_size = 0;
  uint32_t gpu_count = 0;
  bool operator==(const NodeResources&) const = default;
};

// A node gets the memory and GPUs with which any one waiting class fills its cores, within the site's
// `memory` and `gpus`. Without `memory`, each refusal lowers the bound, until the batch system accepts the
// request.
class RequestSizer {
 public:
  explicit RequestSizer(bool requests_memory) : requests_memory_(requests_memory) {}

  void SetWaitingClasses(std::vector<WaitingClass> classes) { classes_ = std::move(classes); }
  NodeResources SelectResources(const AllocationPlan& plan) const;
  // One more than the workers of the nodes that the waiting members would fill before their last one.
  uint64_t CountWaitingWorkers(const AllocationPlan& plan) const;
  // Adds, for each waiting class, the members that an allocation runs at once, times their nodes.
  void AddCapacities(const AllocationPlan& plan, const NodeResources& resources,
                     std::vector<uint64_t>& capacities) const;
  // Whether SelectResources would at least double the capacity for a class that `capacities` leaves waiting.
  bool IsUndersized(const AllocationPlan& plan, const NodeResources& resources,
                    const std::vector<uint64_t>& capacities) const;
  // Whether members wait, and none of them has declared needs that `resources` cover.
  bool SuitsNoClass(const AllocationPlan& plan, const NodeResources& resources) const;

  void HandleGrant(const NodeResources& resources);
  // Returns whether the next request will ask for less memory.
  bool HandleRefusal(const AllocationPlan& plan, const NodeResources& resources);
  void ForgetRefusals() { memory_bound_ = UINT64_MAX; }
  // Whether refusals keep every request too small for some waiting class.
  bool ExcludesWaitingClass() const;
  bool IsRefused(const NodeResources& resources) const { return resources.memory_size > memory_bound_; }

 private:
  uint64_t CountMembersPerNode(const AllocationPlan& plan, const NodeResources& resources,
                               const WaitingClass& needs) const;

  const bool requests_memory_;
  std::optional<std::vector<WaitingClass>> classes_;  // Unknown until the first demand.
  uint64_t memory_bound_ = UINT64_MAX, granted_memory_size_ = 0;
  bool has_other_refusal_ = false;  // Since the latest grant, a request without memory was refused too.
};

}  // namespace metacomm
