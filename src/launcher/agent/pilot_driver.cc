#include "launcher/agent/pilot_driver.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "ensemble/context/environment.h"
#include "launcher/agent/allocation_task.h"
#include "launcher/agent/pilot_files.h"
#include "launcher/batch/allocation_release.h"
#include "transport/listener.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr Duration kFinalCancelTimeout = 3s;
// The job has started some time before its pilot connects. It ends itself early by this share of its limit.
constexpr int kLimitToMarginRatio = 200;
constexpr Duration kMinLimitMargin = 100ms;

// The whole of a command's message, which may have several lines.
std::string DescribeCommandFailure(const BackgroundCommand::Result& result) {
  constexpr size_t kMaximumSize = 500;
  const std::vector<std::string> lines = ListLines(result.errors.empty() ? result.output : result.errors);
  if (lines.empty()) return "the command " + result.exit.Describe();
  return fmt::format("{}", fmt::join(lines, " ")).substr(0, kMaximumSize);
}

// Where the site's nodes reach a gateway on this host, or else its name.
std::string FindListenHost(const SiteDescription& site, const std::string& host) {
  const auto gateway = std::ranges::find(site.gateway_hosts, host);
  if (gateway == site.gateway_hosts.end()) return host;
  return site.gateways.at(gateway - site.gateway_hosts.begin()).site_address.host;
}

// The workers of one node, in proportion to its slots. With automatic workers, the plan has one for each
// node.
ProcessRange SelectTaskWorkers(const AllocationPlan& plan, const PilotTask& task) {
  const AllocationShare& share = plan.share;
  const auto count_before = [&](uint64_t slot) {
    return static_cast<uint32_t>(slot * share.worker_count / task.total_slot_count);
  };
  ProcessRange workers{ProcessRole::kWorker, share.first_rank + count_before(task.first_slot),
                       count_before(task.first_slot + task.slot_count) - count_before(task.first_slot),
                       plan.rank_command};
  if (share.has_additional_workers) {
    workers.first_index = share.first_rank + task.index;
    workers.count = task.index < share.worker_count ? 1 : 0;
    workers.has_additional_workers = workers.count != 0;
  }
  return workers;
}

class PilotDriver : public AllocationDriver {
 public:
  PilotDriver(EventLoop& loop, std::vector<AllocationPlan> plans, const NodeAgentOptions& agent,
              const JobDescription& job, Callbacks callbacks)
      : loop_(loop),
        plans_(std::move(plans)),
        config_(plans_.front().config),
        system_(GetBatchSystem(config_.system)),
        agent_(agent),
        job_(job),
        callbacks_(std::move(callbacks)),
        names_{plans_.front().share.job_name, GetUnixMicroseconds()},
        files_(loop, agent.directory, agent.plan, config_, names_),
        tracker_(names_, !system_.MakeReasonQuery("1").empty(), system_.GetListLag(), MakeTrackerCallbacks()),
        command_(loop) {
    loop_.StartPeriodicTimer(50ms, [this] { StartNextCommand(); });
  }

  ~PilotDriver() override {
    bool is_released = false;
    try {
      is_released = CancelPilotJobs(config_.system, names_, tracker_.ListJobIds(), kFinalCancelTimeout);
    } catch (const Error& error) {
      LogMessage(error.what());
    }
    if (!is_released || tracker_.HasUnclearSubmission())
      StartPilotRelease(config_.system, names_, tracker_.ListJobIds());
  }

  bool IsReady(size_t /*share_index*/) const override { return files_.IsReady(); }

  pid_t Submit(const AllocationRequest& submission, SpawnOptions options,
               const Directive& directive) override {
    if (!listener_) StartListening();
    const AllocationPlan& plan = plans_[submission.share_index];
    PilotJob job{.config = config_,
                 .node_count = plan.share.node_count,
                 .cores_per_node = plan.share.has_additional_workers ? 0 : plan.GetCoresPerNode(),
                 .resources = submission.resources,
                 .excluded_nodes = submission.excluded_nodes};
    files_.PrepareJob(submission.id, options.command, job);
    requests_[submission.id] = {submission, system_.MakeSubmitCommand(job), directive};
    share_indexes_[submission.id] = submission.share_index;
    tracker_.AddRequest(submission.id);
    StartNextCommand();
    return getpid();
  }

  void SendDirective(RequestId id, const Directive& directive) override {
    Request& request = requests_.at(id);
    request.directive = directive;
    for (const auto& [index, key] : request.connection_keys) {
      if (const auto peer = peers_.find(key); peer != peers_.end())
        SendPilotMessage(*peer->second.connection, AgentMessageType::kDirective,
                         Serialize(PilotDirective{directive, is_output_paused_}));
    }
  }

  // A pilot that has its directive gets the time to report its workers' exits, unless `is_forced`.
  void Cancel(RequestId id, bool is_forced) override {
    if (requests_.at(id).directive.stop_stage == StopStage::kTerminating && !is_forced &&
        requests_.at(id).start_time)
      return;
    loop_.StartTimer(0s, [this, id] { EndRequest(id, false, "was cancelled"); });
  }

  void HandleChildExit(pid_t pid, ExitCode exit) override {
    files_.HandleChildExit(pid, exit);
    command_.HandleChildExit(pid, exit);
    StartNextCommand();
  }

  void SetOutputPaused(bool is_paused) override {
    is_output_paused_ = is_paused;
    for (const auto& [id, request] : requests_) SendDirective(id, request.directive);
  }

 private:
  struct Request {
    AllocationRequest submission;
    BatchCommand command;
    Directive directive;
    std::optional<TimePoint> start_time;
    std::map<uint32_t, uint64_t> connection_keys;  // By task.
    std::map<std::string, uint64_t> gpu_masks;     // By host: see SelectUnnamedGpus.
  };
  struct Peer {
    std::unique_ptr<Connection> connection;
    RequestId request_id = 0;  // 0 without a grant.
    uint32_t task_index = 0;
  };

  JobTracker::Callbacks MakeTrackerCallbacks() {
    return {.on_pending =
                [this](RequestId id, BatchJobState state, const std::string& reason) {
                  callbacks_.on_pending(id, reason, state != BatchJobState::kPending,
                                        state == BatchJobState::kImpossible);
                },
            .on_end =
                [this](RequestId id, bool has_failed, const std::string& message) {
                  if (!message.empty()) return EndRequest(id, has_failed, message);
                  const std::string line = GetLastLine(files_.ReadOutput(id));
                  EndRequest(
                      id, has_failed,
                      (requests_.at(id).start_time ? "has ended" : "has ended before its pilot connected") +
                          (line.empty() ? "" : "; its last output was: " + line));
                },
            .on_forgotten =
                [this](RequestId id) {
                  callbacks_.write_log(share_indexes_.extract(id).mapped(), files_.ReadOutput(id));
                  files_.RemoveJobFiles(id);
                },
            .has_output = [this](RequestId id) { return !files_.ReadOutput(id).empty(); }};
  }

  void StartListening() {
    const SiteIndex site = job_.GetSiteIndex(agent_.plan.site);
    PilotTicket ticket{
        .job_id = job_.job_id,
        .secret = ReadFile(agent_.job_directory / kSecretFile),
        .identity = {.role = ClientRole::kAgent,
                     .site = site,
                     .incarnation = names_.agent_id,
                     .run = agent_.run},
        .address = {FindListenHost(job_.sites[site], agent_.plan.host), plans_.front().pilot_port},
        .system = config_.system,
        .name_prefix = names_.prefix,
        .connection_timeout = std::max<Duration>(job_.reissue_timeout, 5s)};
    auto listener = std::make_unique<Listener>(loop_, ticket.address,
                                               Credentials{ticket.job_id, ticket.secret, ticket.identity},
                                               std::bind_front(&PilotDriver::AddPeer, this));
    ticket.address.port = listener->GetPort();
    files_.WriteTicket(ticket);
    listener_ = std::move(listener);
  }

  void StartNextCommand() {
    using enum JobTracker::Command::Kind;
    const auto command = tracker_.TakeCommand(GetMonotonicTime());
    if (!command) return;
    const auto start = [this](const BatchCommand& batch_command, BackgroundCommand::Handler on_exit) {
      command_.StartCommand(batch_command.words, kBatchCommandTimeout, std::move(on_exit),
                            batch_command.input);
    };
    if (command->kind == kSubmit) {
      start(requests_.at(command->id).command, [this](const BackgroundCommand::Result& result) {
        tracker_.HandleSubmission(system_.ParseJobId(result.output),
                                  fmt::format("was refused by {}: {}", GetBatchSystemName(config_.system),
                                              DescribeCommandFailure(result)),
                                  GetMonotonicTime());
      });
    } else if (command->kind == kList) {
      start({system_.MakeListCommand(command->job_ids)}, [this](const BackgroundCommand::Result& result) {
        const auto jobs = system_.ParseJobList(result.exit.IsSuccess(), result.output, result.errors);
        if (jobs) return tracker_.HandleList(*jobs, GetMonotonicTime());
        tracker_.HandleListFailure(DescribeCommandFailure(result),
                                   result.exit.status == kCommandNotFoundStatus, GetMonotonicTime());
      });
    } else if (command->kind == kQueryReason) {
      start({system_.MakeReasonQuery(command->job.id)},
            [this, job = command->job](const auto& result) mutable {
              system_.ParseReason(result.output, job);
              tracker_.HandleReason(job, GetMonotonicTime());
            });
    } else {
      start({system_.MakeCancelCommand(command->job_ids)},
            [this](const auto&) { tracker_.HandleCancellation(); });
    }
  }

  void AddPeer(std::unique_ptr<Connection> connection) {
    const uint64_t key = ++latest_key_;
    connection->SetHandlers({.on_frame =
                                 [this, key](FrameType, const SharedBytes& frame) {
                                   HandleMessage(key, Deserialize<PilotMessage>(frame));
                                 },
                             .on_closed =
                                 [this, key](const Error&) {
                                   const Peer peer = std::move(peers_.extract(key).mapped());
                                   // The job ends with its first node.
                                   if (peer.task_index == 0) EndRequest(peer.request_id, false, "has ended");
                                 }});
    peers_[key].connection = std::move(connection);
  }

  void HandleMessage(uint64_t key, const PilotMessage& message) {
    if (message.type == AgentMessageType::kHello)
      return GrantWorkers(key, Deserialize<PilotHello>(message.body));
    if (const RequestId id = peers_.at(key).request_id; requests_.contains(id)) {
      tracker_.HandlePilotMessage(id, GetMonotonicTime());
      callbacks_.on_message(id, message.type, message.body);
    }
    if (message.type == AgentMessageType::kTaskReport && Deserialize<TaskReport>(message.body).is_stopped)
      SendPilotMessage(*peers_.at(key).connection, kPilotExitMessage, {});
  }

  void GrantWorkers(uint64_t key, const PilotHello& hello) {
    const RequestId id = hello.agent_id == names_.agent_id ? hello.request_id : 0;
    if (requests_.contains(id) && requests_.at(id).connection_keys.contains(hello.task.index))
      EndRequest(id, false, "was started again by the batch system");
    if (!requests_.contains(id) || hello.task.total_slot_count == 0) return RefusePeer(key);
    Request& request = requests_.at(id);
    Peer& peer = peers_.at(key);
    peer.request_id = id;
    peer.task_index = hello.task.index;
    request.connection_keys[hello.task.index] = key;
    const TimePoint now = GetMonotonicTime();
    if (!request.start_time) request.start_time = now;
    tracker_.HandlePilotMessage(id, now);
    SendPilotMessage(*peer.connection, AgentMessageType::kStart,
                     Serialize(MakeGrant(request, hello, now - *request.start_time)));
    SendDirective(id, request.directive);
  }

  PilotGrant MakeGrant(Request& request, const PilotHello& hello, Duration age) {
    const AllocationPlan& plan = plans_[request.submission.share_index];
    const PilotTask& task = hello.task;
    const ProcessRange workers = SelectTaskWorkers(plan, task);
    PilotGrant grant{
        .plan = PlanTaskAgent(agent_.plan.site, task.host, agent_.plan.working_directory, workers),
        .run = agent_.run,
        .session = agent_.session,
        .job_text = FormatJobDescription(job_),
        .variables = SelectVariables(hello.settings),
        .idle_timeout = config_.idle_timeout};
    if (config_.has_shared_file_system) {
      grant.directory = agent_.directory;
      grant.code_directory = agent_.code_directory;
    }
    if (const std::optional<Duration>& limit = config_.time_limit)
      grant.remaining_time =
          std::max<Duration>(*limit - std::max(*limit / kLimitToMarginRatio, kMinLimitMargin) - age, 0s);
    const auto set_limit = [&](const char* name, uint64_t value) {
      if (value != 0) grant.variables[std::string("METACOMM_ALLOCATED_") + name] = std::to_string(value);
    };
    for (const std::string& assignment : ListRequestableVariables(plan))
      grant.variables.merge(ParseVariables(assignment));
    // The batch system may have put several of the requested nodes on one host.
    const auto scale_to_task = [&](uint64_t value) {
      return value * plan.share.node_count * task.slot_count / task.total_slot_count;
    };
    const uint32_t core_count = plan.share.has_additional_workers ? 0 : plan.GetCoresPerNode();
    set_limit("CORES", task.slots_are_cores ? task.slot_count : scale_to_task(core_count));
    const uint64_t requested_memory_size = scale_to_task(request.submission.resources.memory_size);
    set_limit("MEMORY", requested_memory_size != 0 ? requested_memory_size : task.memory_size);
    const uint64_t gpu_count = scale_to_task(request.submission.resources.gpu_count);
    set_limit("GPUS", gpu_count);
    set_limit("GPU_MASK", request.gpu_masks[task.host] = SelectUnnamedGpus(task.host, gpu_count));
    if (config_.system == BatchSystemKind::kGridEngine)
      grant.variables["METACOMM_GPU_VARIABLE"] = "SGE_HGR_" + config_.gpu_resource;
    // The node's GPUs are other jobs'.
    if (config_.gpu_count != 0 && request.submission.resources.gpu_count == 0)
      grant.variables["CUDA_VISIBLE_DEVICES"] = "";
    return grant;
  }

  // For a system that only counts GPUs: the first ones that no other job of this site has on the host.
  uint64_t SelectUnnamedGpus(const std::string& host, uint64_t count) const {
    uint64_t used_mask = 0, mask = 0;
    for (const auto& [id, request] : requests_) {
      if (const auto entry = request.gpu_masks.find(host); entry != request.gpu_masks.end())
        used_mask |= entry->second;
    }
    for (uint64_t bit = 1; bit != 0 && std::cmp_less(std::popcount(mask), count); bit <<= 1)
      mask |= bit & ~used_mask;
    return mask;
  }

  // As under srun, workers have the variables of this agent. Those that only the nodes have keep the values
  // of the first pilot, since a variable that differs in each job would give each another context.
  const Variables& SelectVariables(const Variables& pilot_settings) {
    if (variables_) return *variables_;
    Variables& variables = variables_.emplace(pilot_settings);
    const Variables own = GetProcessVariables(), own_settings = SelectSettings(own, agent_.plan.host);
    for (const auto& [name, value] : own) {
      if (own_settings.contains(name) ||
          MatchesVariable({"METACOMM_*", "*_NUM_THREADS", "HOME", "USER", "LOGNAME"}, name))
        variables[name] = value;
    }
    return variables;
  }

  void RefusePeer(uint64_t key) {
    const auto peer = peers_.find(key);
    if (peer == peers_.end()) return;
    SendPilotMessage(*peer->second.connection, AgentMessageType::kRefusal,
                     Serialize(std::string("its request has ended")));
    // The pilot closes the connection, unless its node is lost.
    loop_.StartTimer(kBatchCommandTimeout, [this, key] { peers_.erase(key); });
  }

  void EndRequest(RequestId id, bool has_failed, const std::string& description) {
    const auto request = requests_.extract(id);
    if (!request) return;
    for (const auto& [index, key] : request.mapped().connection_keys) RefusePeer(key);
    tracker_.RemoveRequest(id, GetMonotonicTime());
    callbacks_.on_end(id, has_failed, description);
  }

  EventLoop& loop_;
  const std::vector<AllocationPlan> plans_;
  const BatchConfig& config_;
  const BatchSystem& system_;
  const NodeAgentOptions& agent_;
  const JobDescription& job_;
  const Callbacks callbacks_;
  const JobNames names_;
  PilotFiles files_;
  JobTracker tracker_;
  BackgroundCommand command_;
  std::unique_ptr<Listener> listener_;
  std::map<RequestId, Request> requests_;
  std::map<RequestId, size_t> share_indexes_;  // Until the tracker has forgotten the job.
  std::map<uint64_t, Peer> peers_;
  uint64_t latest_key_ = 0;
  std::optional<Variables> variables_;
  bool is_output_paused_ = false;
};

}  // namespace

std::unique_ptr<AllocationDriver> MakePilotDriver(EventLoop& loop, std::vector<AllocationPlan> plans,
                                                  const NodeAgentOptions& agent, const JobDescription& job,
                                                  AllocationDriver::Callbacks callbacks) {
  return std::make_unique<PilotDriver>(loop, std::move(plans), agent, job, std::move(callbacks));
}

}  // namespace metacomm
