#include "launcher/batch/request_sizer.h"

#include <algorithm>

namespace metacomm {
namespace {

// Stands for the cores of a whole node, which the submit host does not know.
constexpr uint32_t kWholeNodeCoreCount = 4096;

uint64_t CountMembersByCores(const AllocationPlan& plan, const WaitingClass& needs) {
  if (needs.node_count > plan.config.node_count) return 0;
  const uint32_t core_count =
      plan.share.has_additional_workers ? kWholeNodeCoreCount : plan.GetCoresPerNode();
  return core_count / (needs.core_count == 0 ? plan.cores_per_worker : needs.core_count);
}

}  // namespace

NodeResources RequestSizer::SelectResources(const AllocationPlan& plan) const {
  const BatchConfig& config = plan.config;
  const uint64_t declared_memory_size = requests_memory_ ? config.memory_size : 0;
  if (!classes_ || classes_->empty()) return {declared_memory_size, config.gpu_count};
  const NodeResources bound{config.memory_size != 0 ? config.memory_size : memory_bound_, config.gpu_count};
  NodeResources resources;
  for (const WaitingClass& needs : *classes_) {
    const uint64_t count = std::min(CountMembersPerNode(plan, bound, needs), needs.unit_count);
    if (count == 0) continue;
    resources.gpu_count = std::max<uint32_t>(resources.gpu_count, count * needs.gpu_count);
    if (!requests_memory_) continue;
    resources.memory_size = std::max(
        resources.memory_size, needs.memory_size == 0 ? declared_memory_size : count * needs.memory_size);
  }
  return resources;
}

uint64_t RequestSizer::CountMembersPerNode(const AllocationPlan& plan, const NodeResources& resources,
                                           const WaitingClass& needs) const {
  uint64_t count = CountMembersByCores(plan, needs);
  if (needs.memory_size != 0 && requests_memory_)
    count = std::min(count, resources.memory_size / needs.memory_size);
  if (needs.gpu_count != 0) count = std::min<uint64_t>(count, resources.gpu_count / needs.gpu_count);
  return count;
}

uint64_t RequestSizer::CountWaitingWorkers(const AllocationPlan& plan) const {
  if (!classes_) return 0;
  const NodeResources resources = SelectResources(plan);
  uint64_t worker_count = 0;
  for (const WaitingClass& needs : *classes_) {
    const uint64_t members_per_node = CountMembersPerNode(plan, resources, needs);
    if (members_per_node == 0) continue;
    // A member has at most one part on each node.
    const uint64_t node_count =
        std::max<uint64_t>((needs.unit_count * needs.node_count + members_per_node - 1) / members_per_node,
                           needs.unit_count == 0 ? 0 : needs.node_count);
    if (node_count > 1) worker_count += (node_count - 1) * plan.GetWorkersPerNode() + 1;
  }
  return worker_count;
}

void RequestSizer::AddCapacities(const AllocationPlan& plan, const NodeResources& resources,
                                 std::vector<uint64_t>& capacities) const {
  if (!classes_) return;
  capacities.resize(classes_->size());
  for (size_t index = 0; index < classes_->size(); ++index) {
    const WaitingClass& needs = (*classes_)[index];
    capacities[index] +=
        plan.share.node_count * std::min(CountMembersPerNode(plan, resources, needs), needs.unit_count);
  }
}

bool RequestSizer::IsUndersized(const AllocationPlan& plan, const NodeResources& resources,
                                const std::vector<uint64_t>& capacities) const {
  if (!classes_) return false;
  const NodeResources selected = SelectResources(plan);
  for (size_t index = 0; index < capacities.size(); ++index) {
    const WaitingClass& needs = (*classes_)[index];
    if (capacities[index] < needs.unit_count * needs.node_count &&
        CountMembersPerNode(plan, selected, needs) >=
            std::max<uint64_t>(2 * CountMembersPerNode(plan, resources, needs), 1))
      return true;
  }
  return false;
}

bool RequestSizer::SuitsNoClass(const AllocationPlan& plan, const NodeResources& resources) const {
  return classes_ && !classes_->empty() && std::ranges::none_of(*classes_, [&](const WaitingClass& needs) {
           return CountMembersPerNode(plan, resources, needs) != 0;
         });
}

bool RequestSizer::ExcludesWaitingClass() const {
  return classes_ && std::ranges::any_of(*classes_, [&](const WaitingClass& needs) {
           return needs.memory_size > memory_bound_;
         });
}

void RequestSizer::HandleGrant(const NodeResources& resources) {
  granted_memory_size_ = std::max(granted_memory_size_, resources.memory_size);
  has_other_refusal_ = false;
}

bool RequestSizer::HandleRefusal(const AllocationPlan& plan, const NodeResources& resources) {
  if (IsRefused(resources)) return true;
  if (resources.memory_size <= granted_memory_size_) {
    has_other_refusal_ = true;
    ForgetRefusals();
  }
  if (has_other_refusal_ || plan.config.memory_size != 0 || !classes_) return false;
  // The bound passes no size at which one member of a class fits.
  memory_bound_ = std::max(resources.memory_size / 2, granted_memory_size_);
  for (const WaitingClass& needs : *classes_) {
    if (needs.memory_size < resources.memory_size) memory_bound_ = std::max(memory_bound_, needs.memory_size);
  }
  return true;
}

}  // namespace metacomm
