#include "ensemble/worker/resources/unit_resources.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <thread>

#include "base/checksum.h"
#include "base/system/thread_variables.h"
#include "ensemble/observer/observer.h"
#include "ensemble/worker/resources/node_commands.h"
#include "ensemble/worker/resources/thread_pools.h"

namespace metacomm {
namespace {

using OutcomeKind = ExecutionOutcome::Kind;

// Another dispatcher or a check has taken the resources, or a worker is about to release them.
constexpr Duration kAcquisitionTimeout = 1s;
constexpr Duration kMaxAcquisitionInterval = 50ms;
// A process that the kernel kills with less was not the cause.
constexpr uint64_t kMinLearnedMemorySize = uint64_t{32} << 20;

UnitResources* worker_resources = nullptr;

std::string GetLedgerPrefix() { return fmt::format("/dev/shm/metacomm-resources-{}-", geteuid()); }

std::string GetLedgerPath(const ProcessContext& context, const HostDescription& host) {
  return fmt::format("{}{:x}", GetLedgerPrefix(),
                     ComputeChecksum(Serialize(std::pair(context.run, context.site)), host.id));
}

}  // namespace

Variables ListResourceVariables(const ResourceNeeds& needs, uint32_t cores_per_worker,
                                const std::string& host_name, const HostResources& host, uint64_t gpu_mask) {
  Variables variables = {{"METACOMM_HOST", host_name},
                         {"METACOMM_CORES", std::to_string(needs.GetAmounts(cores_per_worker).core_count)}};
  if (needs.memory_size > 0) variables["METACOMM_MEMORY"] = std::to_string(needs.memory_size);
  if (needs.core_count > 0) {
    for (const std::string& variable : ListThreadVariables(needs.core_count, {}))
      variables[variable.substr(0, variable.find('='))] = variable.substr(variable.find('=') + 1);
  }
  if (!needs.gpu_count) return variables;
  std::vector<std::string_view> names;
  for (size_t index = 0; index < host.gpu_names.size() && names.size() < *needs.gpu_count; ++index) {
    if ((gpu_mask >> index & 1) != 0) names.push_back(host.gpu_names[index]);
  }
  variables["CUDA_VISIBLE_DEVICES"] = fmt::to_string(fmt::join(names, ","));
  return variables;
}

UnitResources* UnitResources::Find() { return worker_resources; }

UnitResources::UnitResources(EventLoop& loop, const ProcessContext& context, bool is_unit_in_process,
                             Callbacks callbacks)
    : loop_(loop),
      context_(context),
      is_unit_in_process_(is_unit_in_process),
      callbacks_(std::move(callbacks)),
      cores_per_worker_(context.job.sites.at(context.site).cores_per_worker),
      silence_timeout_(std::max<Duration>(context.job.reissue_timeout / 2, 2s)),
      host_(LoadHostResources()),
      slurm_name_(std::getenv("SLURM_HOSTFILE") != nullptr ? GetEnvironmentVariable("SLURMD_NODENAME") : ""),
      initial_variables_(is_unit_in_process ? GetProcessVariables() : Variables()),
      ledger_(GetLedgerPath(context, DescribeHost()), DescribeHost().size) {
  worker_resources = this;
}

bool UnitResources::AcquireResources(bool is_check, std::unique_lock<std::mutex>& lock) {
  const uint64_t previous_mask = gpu_mask_;
  const TimePoint deadline = GetMonotonicTime() + kAcquisitionTimeout;
  ResourceAmounts amounts = GetAmounts();
  // A check keeps its number of threads, on which its result may depend.
  if (is_check) amounts.core_count = std::min<uint64_t>(amounts.core_count, host_.core_count);
  lock.unlock();
  // A killed worker may have left one.
  if (!std::exchange(has_used_ledger_, true)) RemoveUnusedLedgers(GetLedgerPrefix());
  std::optional<uint64_t> gpu_mask;
  try {
    for (Duration interval = 100us;; interval = std::min(2 * interval, kMaxAcquisitionInterval)) {
      gpu_mask = ledger_.AcquireResources({amounts, 0, needs_.core_count > 0}, previous_mask, is_check);
      if (gpu_mask || (!is_check && GetMonotonicTime() > deadline)) break;
      std::this_thread::sleep_for(interval);
    }
  } catch (const Error&) {
    lock.lock();
    throw;
  }
  lock.lock();
  if (gpu_mask && needs_.gpu_count > 0U && std::exchange(gpu_mask_, *gpu_mask) != *gpu_mask)
    variable_needs_.reset();
  if (!gpu_mask) ledger_.ReleaseResources();
  return has_claim_ = gpu_mask.has_value();
}

void UnitResources::ReleaseResources() {
  if (std::exchange(has_claim_, false)) ledger_.ReleaseResources();
}

void UnitResources::SetVariables() {
  variables_ = ListResourceVariables(needs_, cores_per_worker_, context_.host, host_, gpu_mask_);
}

std::string UnitResources::GetCommandDirectory() const {
  const auto directory = variables_.find(kNodeDirectoryVariable);
  return directory != variables_.end() ? directory->second : "";
}

void UnitResources::ApplyVariablesToProcess() {
  Variables variables = variables_;
  if (const std::string directory = GetCommandDirectory();
      !directory.empty() && initial_variables_.contains("PATH"))
    variables["PATH"] = directory + ":" + initial_variables_.at("PATH");
  for (const auto& [name, value] : applied_variables_) {
    if (variables.contains(name)) continue;
    if (initial_variables_.contains(name)) {
      setenv(name.c_str(), initial_variables_.at(name).c_str(), 1);
    } else {
      unsetenv(name.c_str());
    }
  }
  for (const auto& [name, value] : variables) setenv(name.c_str(), value.c_str(), 1);
  if (variables.contains("OMP_NUM_THREADS") || applied_variables_.contains("OMP_NUM_THREADS"))
    ResizeThreadPools(
        ParseNumber<uint32_t>(GetEnvironmentVariable("OMP_NUM_THREADS")).value_or(cores_per_worker_));
  for (const Variables* changed : {&variables, &applied_variables_}) {
    for (const auto& [name, value] : *changed) changed_names_.insert(name);
  }
  applied_variables_ = std::move(variables);
}

[[gnu::hot]] std::optional<ExecutionOutcome> UnitResources::BeginAttempt(
    uint64_t unit_id, const std::optional<ResourceNeeds>& needs, bool is_check,
    std::unique_lock<std::mutex>& lock) {
  static constexpr ResourceNeeds kDefaultNeeds;
  ResourceNeeds new_needs = needs ? *needs : kDefaultNeeds;
  if (is_check) {
    new_needs.memory_size = std::min(new_needs.memory_size * new_needs.GetHostCount(), host_.memory_size);
    // A model may compute something else without them.
    if (new_needs.gpu_count > host_.gpu_names.size())
      return {{OutcomeKind::kHostFault, "the host has too few GPUs for the check"}};
  }
  if (std::exchange(needs_, new_needs) != new_needs) {
    ReleaseResources();
    if (memory_timer_) loop_.CancelTimer(*std::exchange(memory_timer_, std::nullopt));
  }
  try {
    if (needs && !has_claim_ && !AcquireResources(is_check, lock)) return {{OutcomeKind::kUnstarted}};
    if (variable_needs_ != needs_ || needs_.node_count > 1) {
      variable_needs_.reset();
      SetVariables();
      if (needs_.node_count > 1 && needs_.memory_size > 0)  // A check has that of all nodes.
        variables_["METACOMM_MEMORY"] = std::to_string(needs->memory_size);
      NodeTable table{.nodes = std::vector<NodeAddress>(is_check ? needs_.GetHostCount() : 1,
                                                        {context_.host, slurm_name_})};
      if (needs_.node_count > 1 && !is_check) {
        callbacks_.send_invitation(nodes_.emplace(context_, needs_, silence_timeout_).invitation());
        const auto workers_directory = std::filesystem::absolute(context_.data_directory).parent_path();
        const FenceExecution execution = callbacks_.describe_execution();
        lock.unlock();
        const bool have_nodes_joined = nodes_->AcceptNodes(
            {unit_id,
             {workers_directory / "", std::filesystem::weakly_canonical(workers_directory) / ""},
             {context_.host},
             execution});
        lock.lock();
        if (!have_nodes_joined)
          return {{OutcomeKind::kInterruption,
                   "the member's other nodes did not connect to " + nodes_->invitation().address}};
        table.token = nodes_->invitation().token;
        std::ranges::move(nodes_->ListNodes(), std::back_inserter(table.nodes));
        ScheduleHeartbeat();
      }
      if (needs_.node_count > 0 || (!slurm_name_.empty() && (needs || !is_unit_in_process_))) {
        variables_.merge(PrepareNodeDirectory(std::filesystem::absolute(context_.data_directory) / "nodes",
                                              host_.metacomm_path, table, GetAmounts().core_count,
                                              needs_.node_count > 0));
      }
      if (is_unit_in_process_ && needs_.gpu_count) {
        const std::string& gpus = variables_.at("CUDA_VISIBLE_DEVICES");
        needs_new_process_ = used_gpus_.value_or(gpus) != gpus;
        if (needs_new_process_) return {{OutcomeKind::kUnstarted}};
        used_gpus_ = gpus;
      } else if (is_unit_in_process_ && !host_.gpu_names.empty()) {
        needs_new_process_ = std::exchange(used_gpus_, "all").value_or("all") != "all";
        if (needs_new_process_) return {{OutcomeKind::kUnstarted}};
      }
      if (is_unit_in_process_) ApplyVariablesToProcess();
      variable_needs_ = needs_;
    }
  } catch (const std::runtime_error& error) {
    if (!lock) lock.lock();
    return {{OutcomeKind::kHostFault, error.what()}};
  }
  is_running_ = true;
  if (!memory_timer_ && memory_.HasLimit(GetAmounts()))
    ScheduleMemoryCheck(memory_.GetFirstInterval(GetAmounts()));
  return std::nullopt;
}

[[gnu::hot]] std::vector<AttemptReport> UnitResources::EndAttempt(ExecutionOutcome& outcome,
                                                                  bool keeps_resources,
                                                                  std::unique_lock<std::mutex>& lock) {
  const bool has_run = std::exchange(is_running_, false);
  if (outcome.kind == OutcomeKind::kOutOfMemory) {
    // The kernel has killed a process of the attempt, perhaps for another's excess.
    if (outcome.peak_memory_size < needs_.memory_size / 2) outcome.kind = OutcomeKind::kInterruption;
    outcome.peak_memory_size =
        std::max({outcome.peak_memory_size, needs_.memory_size, kMinLearnedMemorySize});
  }
  std::vector<AttemptReport> reports;
  if (nodes_) {
    if (heartbeat_timer_) loop_.CancelTimer(*std::exchange(heartbeat_timer_, std::nullopt));
    lock.unlock();
    reports = nodes_->EndNodes();
    lock.lock();
    if (nodes_->has_exceeded_memory()) {
      forced_outcome_ = DescribeExcess(needs_.memory_size > 0 ? needs_.memory_size : host_.memory_size / 2);
    } else if (!nodes_->lost_host().empty() && has_run && !forced_outcome_) {
      forced_outcome_ = {OutcomeKind::kPreemption, "the member has lost its node " + nodes_->lost_host()};
    } else if (nodes_->outside_signal() != 0 && has_run && !forced_outcome_ &&
               outcome.kind != OutcomeKind::kOutOfMemory && outcome.kind != OutcomeKind::kPreemption) {
      forced_outcome_ = {nodes_->is_terminated() ? OutcomeKind::kPreemption : OutcomeKind::kInterruption,
                         DescribeOutsideSignal(nodes_->outside_signal())};
    }
  }
  if (forced_outcome_) {
    forced_outcome_->observation = std::move(outcome.observation);
    outcome = *std::exchange(forced_outcome_, std::nullopt);
  }
  if (!keeps_resources || outcome.kind != OutcomeKind::kSuccess) ReleaseResources();
  return reports;
}

[[gnu::hot]] std::optional<uint32_t> UnitResources::EndNodeFences(FenceEnding ending,
                                                                  std::unique_lock<std::mutex>& lock) {
  if (!nodes_) return 0;
  lock.unlock();
  const std::optional<uint32_t> epoch = nodes_->EndFences(ending);
  lock.lock();
  nodes_.reset();
  return epoch;
}

// The computing thread uses the nodes without the lock while their heartbeats are off.
FenceStatus UnitResources::UpdateFences(uint32_t granted_epoch) {
  return heartbeat_timer_ ? nodes_->UpdateFences(granted_epoch)
                          : Observer::GetInstance().UpdateFence(granted_epoch);
}

AttemptReport UnitResources::ServeInvitation(const NodeInvitation& invitation,
                                             std::unique_lock<std::mutex>& lock) {
  ReleaseResources();
  if (memory_timer_) loop_.CancelTimer(*std::exchange(memory_timer_, std::nullopt));
  needs_ = invitation.needs;
  variable_needs_.reset();
  AttemptReport report;
  try {
    if (!AcquireResources(false, lock)) return report;
    SetVariables();
    for (const char* name : {"HOSTNAME", "SLURMD_NODENAME", "CUDA_VISIBLE_DEVICES"}) {
      if (const char* value = std::getenv(name)) variables_.try_emplace(name, value);
    }
    const NodeServerOptions options{invitation, context_.host, variables_, silence_timeout_,
                                    callbacks_.begin_observation};
    lock.unlock();
    auto server = std::make_unique<NodeServer>(options);
    lock.lock();
    server_ = std::move(server);
    is_running_ = true;
    if (memory_.HasLimit(GetAmounts())) ScheduleMemoryCheck(memory_.GetFirstInterval(GetAmounts()));
    lock.unlock();
    report = server_->WaitForEnd();
    lock.lock();
  } catch (const Error& error) {
    if (!lock) lock.lock();
    LogMessage(error.what());
  }
  is_running_ = false;
  server_.reset();
  ReleaseResources();
  return report;
}

ExecutionOutcome UnitResources::DescribeExcess(uint64_t exceeded_size) const {
  return {.kind = OutcomeKind::kOutOfMemory,
          .message = "killed for lack of memory",
          .peak_memory_size = exceeded_size};
}

void UnitResources::EndRunningAttempt(ExecutionOutcome outcome) {
  if (server_) return server_->ReportExcessMemory();
  if (!forced_outcome_) forced_outcome_ = std::move(outcome);
  callbacks_.end_attempt(*forced_outcome_);
}

void UnitResources::ScheduleMemoryCheck(Duration interval) {
  memory_timer_ = loop_.StartTimer(interval, [this] {
    memory_timer_.reset();
    if (!is_running_) return;
    const MemoryGuard::Verdict verdict = memory_.CheckMemory(GetAmounts());
    ScheduleMemoryCheck(verdict.exceeded_size > 0 ? kNodeHeartbeatInterval : verdict.interval);
    if (verdict.exceeded_size > 0) EndRunningAttempt(DescribeExcess(verdict.exceeded_size));
  });
}

void UnitResources::ScheduleHeartbeat() {
  heartbeat_timer_ = loop_.StartTimer(kNodeHeartbeatInterval, [this] {
    ScheduleHeartbeat();
    if (nodes_->ExchangeHeartbeats() || !is_running_) return;
    EndRunningAttempt(
        nodes_->has_exceeded_memory()
            ? DescribeExcess(needs_.memory_size > 0 ? needs_.memory_size : host_.memory_size / 2)
            : ExecutionOutcome{OutcomeKind::kPreemption,
                               "the member has lost its node " + nodes_->lost_host()});
  });
}

}  // namespace metacomm
