#include "launcher/batch/allocation_manager.h"

#include <algorithm>

namespace metacomm {
namespace {

// The demand shows the workers of a new allocation after this time.
constexpr Duration kWorkerStartTime = 5s;
// Bounds on the count for GetRequestDelay: 13 s, and 7 minutes for a request that was once granted.
constexpr uint32_t kOutageDelayCount = 8, kGrantedDelayCount = 13;

Duration GetRequestDelay(uint32_t count) { return count == 0 ? 0ms : 100ms * (1 << (count - 1)); }

}  // namespace

bool AllocationManager::Request::IsBusy(TimePoint now) const {
  return std::ranges::any_of(busy_tasks, [&](const auto& entry) { return now < entry.second; });
}

std::set<std::string> AllocationManager::Request::ListNodes() const {
  std::set<std::string> nodes;
  for (const auto& [rank, host] : worker_hosts) nodes.insert(host);
  return nodes;
}

AllocationManager::AllocationManager(const std::vector<AllocationPlan>& plans, bool requests_memory)
    : sizer_(requests_memory) {
  for (const AllocationPlan& plan : plans) shares_.push_back({.plan = plan});
}

AllocationManager::Request& AllocationManager::GetRequest(RequestId id) {
  return *std::ranges::find(GetShare(id).requests, id, &Request::id);
}

void AllocationManager::RecordDemand(const SiteDemand& demand, TimePoint now) {
  demand_.RecordDemand(demand, now);
  if (demand.startable_count) sizer_.SetWaitingClasses(demand.waiting_classes);
}

AllocationActions AllocationManager::AdvanceTime(TimePoint now,
                                                 const std::function<bool(size_t)>& may_submit) {
  AllocationActions actions;
  // A node that is large enough may have joined, or come back.
  if (!sizer_.ExcludesWaitingClass()) {
    fit_time_ = now;
  } else if (now - fit_time_ >= shares_.front().plan.config.idle_timeout) {
    sizer_.ForgetRefusals();
    fit_time_ = now;
  }
  for (Share& share : shares_) {
    const bool may_use_nodes_again = !demand_.AreHostsExcluded(share.excluded_nodes);
    if (may_use_nodes_again) share.excluded_nodes.clear();
    for (Request& request : share.requests) {
      std::string reason = CheckRequest(share, request, now);
      if (may_use_nodes_again && !request.start_time) reason = "excludes a node that may be used again";
      if (!reason.empty() && !std::exchange(request.is_releasing, true))
        actions.releases.push_back({request.id, reason});
    }
  }
  if (!demand_.is_draining() && demand_.TakeRequestOpportunity(now))
    RequestAllocations(now, may_submit, actions);
  return actions;
}

std::string AllocationManager::CheckRequest(Share& share, Request& request, TimePoint now) {
  const bool is_busy = request.IsBusy(now);
  if (is_busy) share.unused_count = 0;
  if (is_busy || !demand_.IsSiteIdle(now)) request.needed_time = now;
  const auto is_usable = [&](const auto& worker) {
    return demand_.IsWorkerUsable(worker.first, worker.second, now);
  };
  if (request.worker_hosts.empty() || std::ranges::any_of(request.worker_hosts, is_usable))
    request.usable_time = now;
  // A release signals the workers, and a member or a program's handler would take that for the end of its
  // host.
  if (share.is_retired || (demand_.is_draining() && !is_busy)) return "is no longer part of the site";
  if (&request != &share.requests.back() && share.requests.back().start_time) return "has a successor";
  if (!request.start_time && sizer_.IsRefused(request.resources))
    return "asks for more memory than a node has";
  const Duration idle_timeout = share.plan.config.idle_timeout;
  // Its successor may be waiting for its nodes.
  if (!request.start_time || is_busy || &request == &share.requests.back() ||
      !sizer_.SuitsNoClass(share.plan, request.resources))
    request.suitable_time = now;
  if (now - request.suitable_time >= (request.has_been_busy ? idle_timeout : 2 * kWorkerStartTime))
    return "can run none of the waiting members";
  if (now - request.needed_time >= idle_timeout) return "has had no work for idle_timeout";
  // Failing health checks do not restart this timeout, but a running one may succeed.
  if (now - request.usable_time >= idle_timeout &&
      (!is_busy || demand_.AreHostsExcluded(request.ListNodes())))
    return "has had only excluded or quarantined workers for idle_timeout";
  return "";
}

// A successor is requested so early that, after a wait like the last one, it starts when the allocation ends.
bool AllocationManager::IsRequestDue(const Share& share, TimePoint now) {
  if (share.requests.empty()) return true;
  const Request& request = share.requests.front();
  return request.has_been_busy && (request.has_released_worker || request.deadline <= now + share.queue_time);
}

bool AllocationManager::IsUndersized(const Share& share, const std::vector<uint64_t>& capacities) const {
  return !share.requests.empty() && !share.requests.back().is_releasing &&
         sizer_.IsUndersized(share.plan, share.requests.back().resources, capacities);
}

void AllocationManager::RequestAllocations(TimePoint now, const std::function<bool(size_t)>& may_submit,
                                           AllocationActions& actions) {
  uint64_t expected_worker_count = 0;
  std::vector<uint64_t> capacities;
  for (const Share& share : shares_) {
    for (const Request& request : share.requests) {
      if (now < request.start_time.value_or(now) + kWorkerStartTime)
        expected_worker_count += share.plan.share.worker_count;
    }
    if (!share.requests.empty() && !share.requests.back().is_releasing)
      sizer_.AddCapacities(share.plan, share.requests.back().resources, capacities);
  }
  for (size_t index = 0; index < shares_.size(); ++index) {
    Share& share = shares_[index];
    if (share.is_retired || HasGivenUp(index) || now < share.next_request_time || !may_submit(index))
      continue;
    const bool is_undersized = IsUndersized(share, capacities);
    if (is_undersized && !share.requests.back().start_time) {
      // The next request of the share replaces it.
      share.requests.back().is_releasing = true;
      actions.releases.push_back({share.requests.back().id, "does not suit the waiting members"});
      sizer_.AddCapacities(share.plan, sizer_.SelectResources(share.plan), capacities);
      continue;
    }
    const bool is_needed =
        demand_.NeedsWorkers(expected_worker_count) ||
        (demand_.NeedsWorkers(0) && sizer_.CountWaitingWorkers(share.plan) > expected_worker_count);
    if (share.requests.size() > 1 || !(is_undersized || (is_needed && IsRequestDue(share, now)))) continue;
    const NodeResources resources = sizer_.SelectResources(share.plan);
    expected_worker_count += share.plan.share.worker_count;
    sizer_.AddCapacities(share.plan, resources, capacities);
    share.requests.push_back({++latest_id_, resources, now, now, now, now});
    share_indexes_[latest_id_] = index;
    actions.submissions.push_back({latest_id_, index, resources, share.excluded_nodes});
  }
}

void AllocationManager::HandleStart(RequestId id, TimePoint now) {
  Request& request = GetRequest(id);
  if (request.start_time) return;
  request.start_time = now;
  Share& share = GetShare(id);
  share.queue_time = now - request.request_time;
  share.has_been_granted = true;
  sizer_.HandleGrant(request.resources);
}

void AllocationManager::HandleTaskReport(RequestId id, const TaskReport& report, TimePoint now) {
  Request& request = GetRequest(id);
  request.busy_tasks.erase(report.task_index);
  if (report.is_busy) request.busy_tasks[report.task_index] = now + 3 * kBusyReportInterval;
  request.has_been_busy |= report.is_busy;
  if (report.remaining_time) request.deadline = now + *report.remaining_time;
}

void AllocationManager::HandleWorkerState(RequestId id, Rank rank, const std::string& host,
                                          bool is_released) {
  Request& request = GetRequest(id);
  request.worker_hosts[rank] = host;
  request.has_released_worker |= is_released;
}

void AllocationManager::HandleImpossibleRequest(RequestId id) {
  if (const Request& request = GetRequest(id); !request.is_releasing)
    sizer_.HandleRefusal(GetShare(id).plan, request.resources);
}

AllocationManager::EndKind AllocationManager::HandleEnd(RequestId id, bool has_failed, TimePoint now) {
  Share& share = GetShare(id);
  const Request& request = GetRequest(id);
  if (std::set<std::string> nodes = request.ListNodes(); demand_.AreHostsExcluded(nodes))
    share.excluded_nodes.merge(nodes);
  EndKind kind = EndKind::kOrdinary;
  if (has_failed && !request.start_time && !request.is_releasing)
    kind = sizer_.HandleRefusal(share.plan, request.resources) ? EndKind::kMemoryRefusal : EndKind::kRefusal;
  if (kind == EndKind::kRefusal) ++share.refusal_count;
  if (request.start_time) share.refusal_count = 0;
  // Otherwise allocations that are too short for any unit would be requested in a tight loop.
  share.unused_count += request.has_released_worker && !request.has_been_busy ? 1 : 0;
  const uint32_t refusal_count =
      std::min(share.refusal_count, share.has_been_granted ? kGrantedDelayCount : kMaximumRefusalCount);
  share.next_request_time =
      now + GetRequestDelay(std::max(refusal_count, std::min(share.unused_count, kOutageDelayCount)));
  share.requests.remove_if([&](const Request& other) { return other.id == id; });
  share_indexes_.erase(id);
  return kind;
}

void AllocationManager::HandleOutage(size_t share_index, TimePoint now) {
  Share& share = shares_.at(share_index);
  share.refusal_count = std::min(share.refusal_count, kOutageDelayCount);
  share.next_request_time = std::min(share.next_request_time, now + GetRequestDelay(kOutageDelayCount));
  sizer_.ForgetRefusals();
}

bool AllocationManager::IsBusy(TimePoint now) const {
  return std::ranges::any_of(shares_, [&](const Share& share) {
    return std::ranges::any_of(share.requests, [&](const Request& request) { return request.IsBusy(now); });
  });
}

bool AllocationManager::HasGivenUp(size_t share_index) const {
  const Share& share = shares_.at(share_index);
  return !share.has_been_granted && share.refusal_count >= kMaximumRefusalCount;
}

}  // namespace metacomm
