#include "launcher/supervisor/supervisor.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <deque>

#include "base/quantity.h"
#include "ensemble/master/requested_steering.h"
#include "launcher/agent/agent_starter.h"
#include "launcher/agent/restart_policy.h"
#include "launcher/batch/allocation_release.h"
#include "launcher/batch/site_demand.h"
#include "launcher/config/port_reservation.h"
#include "launcher/ownership/output_directory.h"
#include "launcher/ownership/replica_retirement.h"
#include "launcher/process/output_pipe.h"
#include "launcher/ssh/site_access.h"
#include "launcher/ssh/ssh_wrapper.h"
#include "launcher/supervisor/returning_site_starter.h"
#include "launcher/supervisor/run_extension.h"
#include "launcher/supervisor/status_reader.h"
#include "launcher/supervisor/status_writer.h"
#include "launcher/supervisor/supervisor_role.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// Limits on the ssh handshakes in progress. A jump host drops some beyond ten by default, so retries stay
// below that.
constexpr size_t kMaximumHandshakeCount = 64;
constexpr size_t kMaximumHandshakeCountForRetry = 8;
// After this many rejections by a site that was never reached, the run ends.
constexpr uint32_t kMaximumRejectionCount = 3;
// An agent has one connection, which several standbys would otherwise take from each other without a pause.
constexpr Duration kStandbyRetryDelay = 2s;
constexpr uint32_t kMaximumRemovalAttemptCount = 12;
constexpr size_t kMaximumHeartbeatBacklog = 1 << 20;
constexpr Duration kHelloTimeout = 120s;
// From the order to terminate. Agents kill their processes well before this.
constexpr Duration kStopTimeout = 10s;
// For the gateways to pass the end of the launch on to the sites whose agents are not connected.
constexpr Duration kEndAnnouncementTime = 1s;

// The supervisor's view of one agent.
struct AgentLink {
  size_t index = 0;
  pid_t connector_pid = 0;
  std::optional<AgentStream> stream;
  std::optional<OutputPipe> connector_errors;
  std::string failure;
  TimePoint attempt_time;  // Of the current attempt, or of the next one.
  uint32_t failure_count = 0;
  SiteAccess* access = nullptr;  // Null unless the connector runs under ssh.
  uint32_t rejection_count = 0;
  bool is_rejected = false;  // The current attempt.
  pid_t agent_pid = 0;       // 0 until an agent has answered.
  bool has_hello = false;
  bool is_attached = false;  // It has reported states on this connection.
  bool is_stopped = false;
  bool is_assigned = true;   // See SupervisorRole::IsResponsibleFor.
  bool is_released = false;  // This connection is being closed, because it is not assigned.
  bool is_retired = false;  // It has replaced an agent whose MPI ranks had all ended, and runs only gateways.
  uint64_t output_position = 0;  // Of the next output on this connection.
  uint64_t written_output_count = 0;

  bool IsDone() const { return is_stopped || !is_assigned; }
  bool IsActive() const { return stream.has_value(); }
};

class Supervisor {
 public:
  Supervisor(const Path& output_directory, const ProcessLock& lock, LaunchPlan plan,
             AgentSignals* agent_signals)
      : output_directory_(output_directory),
        lock_(lock),
        agent_signals_(agent_signals),
        rank_files_(ReadJobFiles(output_directory / kJobDirectory, false)),
        gateway_files_(ReadJobFiles(output_directory / kJobDirectory, true)),
        plan_(std::move(plan)),
        role_(output_directory, plan_),
        monitor_(plan_.agents, {.mode = plan_.is_mpiexec ? ProcessMode::kMpi : ProcessMode::kUnknown,
                                .linger = plan_.has_manual_sites ? 1s : 0s,
                                .is_continuation = is_continuation_,
                                .holder_index = role_.holder_index(),
                                .dispensable_sites = role_.ListDispensableSites()}),
        status_writer_(output_directory),
        links_(plan_.agents.size()) {
    if (agent_signals == nullptr) {
      signals_.emplace(
          loop_, [this] { HandleStopRequest(); }, std::bind_front(&Supervisor::HandleChildExit, this));
    }
    for (size_t index = 0; index < links_.size(); ++index) {
      const AgentPlan& agent = plan_.agents[index];
      links_[index].index = index;
      if (IsSshCommand(agent.connector_command)) links_[index].access = &site_accesses_[agent.site];
    }
    for (const uint16_t port : plan_.reserved_ports) reservation_.ReservePort(port);
    // A launch that is cancelled already starts no process. With takeover, its master commits the
    // cancellation.
    if (!std::filesystem::exists(output_directory / kTakeoverFile) &&
        std::ranges::count(GetLogDirectory(output_directory).ListCommands(), SteeringCommand::Kind::kCancel,
                           &SteeringCommand::kind) != 0)
      monitor_.EndJob({kExitInterrupted, kInterruptionMessage});
    loop_.StartPeriodicTimer(10ms, [this] { SuperviseJob(); });
    loop_.StartPeriodicTimer(kSupervisorHeartbeatInterval, [this] {
      for (AgentLink& link : links_) {
        // A standby that helps one agent does not relieve the supervisor of that agent's site.
        if (link.has_hello && !IsHelping(plan_.agents[link.index]) &&
            link.stream->GetQueuedSize() < kMaximumHeartbeatBacklog)
          link.stream->Send(AgentMessageType::kHeartbeat, 0);
      }
    });
    loop_.StartPeriodicTimer(1s, [this] {
      if (role_.IsOrigin() && role_.IsStandby() && !monitor_.outcome() && !shutdown_deadline_)
        returning_sites_.StartSilentSites();
      if (IsAbandoned()) monitor_.EndJob({kExitInterrupted, "the launcher has died"});
      is_superseded_ = !monitor_.outcome() && !shutdown_deadline_ && HasBeenExtended();
      if (is_superseded_) loop_.Stop();
    });
  }

  // Returns nullopt if the run has been extended, and needs a Supervisor with the new plan.
  std::optional<int> Run() {
    AdoptOrphans();
    SuperviseJob();
    loop_.Run();
    status_writer_.WaitForNotifications();
    if (is_superseded_) return std::nullopt;
    if (!monitor_.outcome() || shutdown_deadline_) return kExitInterrupted;
    if (signals_) KillChildren(role_.IsStandby() ? IsDaemonProcess : IsAllocationRelease);
    std::error_code ignored;
    std::filesystem::remove_all(output_directory_ / kCodeDirectory / std::to_string(plan_.session), ignored);
    if (lock_.IsHeld()) status_writer_.WriteFinalStatus(monitor_);
    if (IsAbandoned()) std::filesystem::remove_all(output_directory_);
    return monitor_.outcome()->exit_status;
  }

 private:
  // Only a shutdown sends SIGTERM to this daemon. An ensemble with other hosts then goes on as after a crash.
  void HandleStopRequest() {
    if (shutdown_deadline_) return;
    if (signals_->stop_signal() != SIGTERM || monitor_.outcome() ||
        monitor_.mode() != ProcessMode::kEnsemble || !HasOtherHosts(plan_))
      return monitor_.InterruptJob();
    MarkHostShutdown(output_directory_);
    shutdown_deadline_ = GetMonotonicTime() + kStopTimeout;
  }

  void StopOwnHost(TimePoint now) {
    bool has_agent = false;
    for (AgentLink& link : links_) {
      if (plan_.agents[link.index].placement == AgentPlacement::kFixedHost || link.connector_pid == 0)
        continue;
      has_agent = true;
      if (link.has_hello && !std::exchange(link.is_released, true))
        link.stream->Send(AgentMessageType::kDirective, Directive{.stop_stage = StopStage::kTerminating});
    }
    if (!has_agent || now > *shutdown_deadline_) loop_.Stop();
  }

  // Returns whether the agent of this thread has stopped.
  bool PollAgent() {
    if (agent_signals_ == nullptr) return false;
    ReapChildren(std::bind_front(&Supervisor::HandleChildExit, this));
    for (int count = agent_signals_->interruption_count.exchange(0); count > 0; --count)
      monitor_.InterruptJob();
    return agent_signals_->has_stopped;
  }

  bool IsAbandoned() const {
    return plan_.is_temporary && !FindLockHolder(output_directory_ / kLauncherLock);
  }

  // A standby supervisor gets the plan and the job description separately.
  bool HasBeenExtended() const {
    try {
      const std::optional<LaunchPlan> plan = ReadCommittedPlan(output_directory_);
      return plan && plan->session == plan_.session &&
             (plan->config_text != plan_.config_text || plan->extension_count != plan_.extension_count ||
              (role_.IsOrigin() && plan->extension_count > 0 &&
               plan->extended_job_text != rank_files_.at(kJobFile)) ||
              ReadJobFiles(output_directory_ / kJobDirectory, false) != rank_files_);
    } catch (const Error&) {
      return false;
    }
  }

  void CheckDirectory(TimePoint now) {
    if (now < next_directory_check_time_) return;
    next_directory_check_time_ = now + 100ms;
    const std::optional<std::string> loss = DescribeDirectoryLoss(output_directory_, lock_);
    if (loss)
      monitor_.EndJobWithoutDrain({kExitInterrupted, *loss}, plan_.has_manual_sites ? kRemovalLinger : 0s);
    has_lost_directory_ = loss.has_value();
  }

  void FollowRole(TimePoint now, bool has_agent_stopped) {
    role_.RefreshState(now, has_agent_stopped);
    if (role_.HasMasterMoved() || role_.IsStandby()) monitor_.RecordMasterMove();
    if (const std::optional<JobOutcome> outcome = role_.GetOutcome()) monitor_.EndJob(*outcome);
    status_writer_.SetStandby(role_.IsStandby());
    for (AgentLink& link : links_) {
      const AgentPlan& agent = plan_.agents[link.index];
      link.is_stopped |= has_agent_stopped && role_.IsOwnAgent(agent);
      // A standby that stops must not stop the other hosts.
      link.is_assigned = role_.IsResponsibleFor(agent) && !(IsHelping(agent) && monitor_.outcome());
      if (link.is_assigned || link.connector_pid == 0 || std::exchange(link.is_released, true)) continue;
      if (agent.placement == AgentPlacement::kSupervisorHost && link.has_hello) {
        link.stream->Send(AgentMessageType::kDirective, Directive{.stop_stage = StopStage::kTerminating});
      } else {
        kill(-link.connector_pid, SIGKILL);
      }
    }
  }

  // Whether a connection to the agent would be that of a standby, in the absence of a master.
  bool IsHelping(const AgentPlan& agent) const {
    return role_.IsStandby() && !(role_.IsOrigin() && agent.placement == AgentPlacement::kOrigin);
  }

  Directive GetDirective(TimePoint now) {
    Directive directive = monitor_.UpdateDirective(now);
    directive.takeover_count = role_.takeover_count();
    if (role_.IsStandby() && !has_lost_directory_) directive.outcome.reset();
    if (directive.outcome && !termination_time_) {
      const bool has_detached_site = std::ranges::any_of(links_, [&](const AgentLink& link) {
        return link.access && !link.has_hello && HasRole(plan_.agents[link.index], ProcessRole::kGateway);
      });
      // The gateways carry the confirmation of a stop that the log has not committed.
      const bool needs_confirmation =
          role_.HasReplicaSites() && directive.outcome->exit_status > kExitFailure;
      const bool lingers =
          (has_detached_site || needs_confirmation) && directive.mode == ProcessMode::kEnsemble;
      termination_time_ = now + (lingers ? kEndAnnouncementTime : 0s);
    }
    if (now < termination_time_.value_or(now))
      directive.stop_stage = std::min(directive.stop_stage, StopStage::kDraining);
    return directive;
  }

  // A replica's supervisor directs the origin's agent only while the holders do not hear it, so the origin's
  // log may lack results.
  Directive AdaptDirective(Directive directive, const AgentPlan& agent) const {
    if (!role_.IsOrigin() && HasRole(agent, ProcessRole::kMaster) && directive.outcome &&
        directive.outcome->exit_status <= kExitFailure)
      directive.outcome = {kExitInterrupted, kMissingResultsMessage};
    return directive;
  }

  void SuperviseJob() {
    const TimePoint now = GetMonotonicTime();
    if (shutdown_deadline_) return StopOwnHost(now);
    CheckDirectory(now);
    // The loss of a replica's directory is that of a disk, and the job goes on without it.
    if (has_lost_directory_ && !role_.IsOrigin()) return loop_.Stop();
    const bool has_agent_stopped = PollAgent();
    FollowRole(now, has_agent_stopped);
    // Only this host stops, as in a shutdown, and another one takes over.
    if (has_agent_stopped && !monitor_.outcome()) return loop_.Stop();
    const Directive directive = GetDirective(now);
    if (std::exchange(directive_, directive) != directive) {
      for (AgentLink& link : links_) {
        if (link.has_hello && link.is_assigned)
          link.stream->Send(AgentMessageType::kDirective,
                            AdaptDirective(directive, plan_.agents[link.index]));
      }
    }
    for (const std::string& warning : monitor_.TakeWarnings()) PrintMessage(warning);
    ManageLinks(now);
    if (!has_lost_directory_) status_writer_.UpdateStatus(monitor_);
    if (const std::optional<JobStatus> status = status_writer_.TakeObservedStatus()) SendDemand(*status);

    if (directive.stop_stage < StopStage::kTerminating) return;
    if (!stop_deadline_) stop_deadline_ = now + kStopTimeout;
    if (now < *stop_deadline_ && !std::ranges::all_of(links_, &AgentLink::IsDone)) return;
    for (const AgentLink& link : links_) {
      if (link.IsDone()) continue;
      PrintMessage(fmt::format("the agent on host {} did not confirm the stop; it will stop by itself",
                               plan_.agents[link.index].host));
    }
    loop_.Stop();
  }

  void SendDemand(JobStatus status) {
    const auto has_allocation = [](const AgentPlan& agent) {
      return HasRole(agent, ProcessRole::kAllocation);
    };
    if (std::ranges::none_of(plan_.agents, has_allocation)) return;
    SteeringState steering;
    try {
      steering = ReadRequestedSteering(output_directory_);
    } catch (const std::runtime_error&) {
      return;  // Agents keep their allocations while the demand is unknown.
    }
    status.excluded_hosts = steering.excluded_hosts;
    for (AgentLink& link : links_) {
      const AgentPlan& agent = plan_.agents[link.index];
      if (!link.has_hello || link.stream->GetQueuedSize() > 0 || !has_allocation(agent)) continue;
      SiteDemand demand = ComputeSiteDemand(status, agent.site);
      demand.is_draining = steering.IsSiteDraining(
          std::ranges::find(status.sites, agent.site, &SiteStatus::name) - status.sites.begin());
      link.stream->Send(AgentMessageType::kDemand, demand);
    }
  }

  void PrintMessage(const std::string& message) const {
    WriteAll(errors_.get(), "metacomm: " + message + "\n");
  }

  void ManageLinks(TimePoint now) {
    size_t handshake_count = 0;
    std::vector<AgentLink*> due_links;
    for (AgentLink& link : links_) {
      // Nothing runs on a host that was never reached.
      const bool is_unneeded =
          monitor_.outcome() && link.agent_pid == 0 &&
          (link.failure_count > 0 || (link.access && link.access->rejection_count() > 0));
      if (!link.IsActive()) {
        link.is_stopped |= is_unneeded || (has_lost_directory_ && !plan_.agents[link.index].is_remote);
        const bool may_start = monitor_.outcome() || role_.MayStartAgent(plan_.agents[link.index]);
        if (!link.IsDone() && may_start && now >= link.attempt_time) due_links.push_back(&link);
      } else if (link.connector_pid == 0) {
        if (!link.stream->IsOpen()) FinishAttempt(link, now);
      } else if (!link.has_hello) {
        handshake_count += now < link.attempt_time + SiteAccess::kHandshakeDuration;
        if (!is_unneeded && now < link.attempt_time + kHelloTimeout) continue;
        link.failure = "timeout while waiting for the agent";
        kill(-link.connector_pid, SIGKILL);
      }
    }
    std::ranges::stable_sort(due_links, {}, &AgentLink::attempt_time);
    for (AgentLink* link : due_links) {
      const size_t limit = link->failure_count == 0 ? kMaximumHandshakeCount : kMaximumHandshakeCountForRetry;
      if (handshake_count >= limit && plan_.agents[link->index].is_remote) continue;
      if (link->access && !link->access->MayStartAttempt(now)) continue;
      StartConnector(*link, now);
      ++handshake_count;
    }
  }

  void StartConnector(AgentLink& link, TimePoint now) {
    link.attempt_time = now;
    link.failure.clear();
    if (link.access) link.access->StartAttempt(now);
    try {
      SocketPair sockets;
      Pipe errors;
      link.connector_pid =
          SpawnProcess({.command = ssh_wrapper_.WrapCommand(plan_.agents[link.index].connector_command),
                        .input = sockets.child_end.get(),
                        .output = sockets.child_end.get(),
                        .error = errors.write_end.get()});
      link.connector_errors.emplace(loop_, std::move(errors.read_end),
                                    [](std::string_view, bool) { return true; });
      link.stream.emplace(loop_, std::move(sockets.parent_end), AgentStream::Side::kSupervisor,
                          AgentStream::Callbacks{
                              [this, &link](auto type, const auto& body) { HandleMessage(link, type, body); },
                              [&link](const std::string& reason) {
                                if (!reason.empty()) link.failure = reason;
                              }});
    } catch (const Error& error) {
      link.failure = error.what();
      FinishAttempt(link, now);
    }
  }

  void HandleChildExit(pid_t pid, ExitCode exit) {
    returning_sites_.HandleChildExit(pid, exit);
    const auto link = std::ranges::find(links_, pid, &AgentLink::connector_pid);
    if (link == links_.end()) return;
    link->connector_pid = 0;
    link->connector_errors->ReadRemainder();
    if (link->failure.empty()) {
      link->failure = FindAuthenticationFailure(link->connector_errors->tail());
      link->is_rejected =
          !link->failure.empty() || IsSilentSshFailure(exit.status, link->connector_errors->tail());
    }
    if (link->failure.empty()) link->failure = GetLastLine(link->connector_errors->tail());
    if (link->failure.empty()) {
      link->failure = plan_.agents[link->index].connector_command.front() + " " + exit.Describe();
    }
  }

  void FinishAttempt(AgentLink& link, TimePoint now) {
    // It stops by itself once it knows of its removal. Its host may be gone for good.
    if (IsRemovedAgent(plan_.agents[link.index])) {
      link.is_stopped = link.is_attached || ++link.failure_count >= kMaximumRemovalAttemptCount;
      if (link.is_stopped) status_writer_.RemoveAgent(plan_.agents[link.index]);
      if (link.is_stopped) monitor_.RecordAgentReplacement(link.index);
    } else if (link.is_attached) {
      link.failure_count = 0;
      link.is_stopped = directive_.stop_stage >= StopStage::kTerminating;
    } else if (!link.is_released) {
      monitor_.RecordAgentFailure(link.index, ++link.failure_count, link.failure);
    }
    link.attempt_time = now + GetRestartDelay(link.failure_count);
    if (link.is_assigned && IsHelping(plan_.agents[link.index])) link.attempt_time += kStandbyRetryDelay;
    if (link.access) RecordSshOutcome(link, now);
    link.has_hello = link.is_attached = link.is_released = link.is_rejected = false;
    link.stream.reset();
    link.connector_errors.reset();
  }

  void RecordSshOutcome(AgentLink& link, TimePoint now) {
    SiteAccess& access = *link.access;
    if (link.has_hello) return access.RecordDisconnection();
    if (!link.is_rejected) return access.RecordFailure();
    link.attempt_time = now + GetRejectionDelay(++link.rejection_count);
    const uint32_t previous_count = access.rejection_count();
    access.RecordRejection(now, link.rejection_count > 1);
    if (access.rejection_count() == previous_count || monitor_.outcome()) return;
    const AgentPlan& agent = plan_.agents[link.index];
    const std::string message = fmt::format("ssh authentication failed on the way to host {} of site {}: {}",
                                            agent.host, agent.site, link.failure);
    if (!is_continuation_ && !role_.HasMasterMoved() && !role_.IsStandby() && !access.has_succeeded() &&
        access.rejection_count() >= kMaximumRejectionCount) {
      return monitor_.EndJob({kExitInvalidUsage, message});
    }
    PrintMessage(fmt::format("{} (next attempt at this site in {})", message,
                             FormatDuration(GetRejectionDelay(access.rejection_count()))));
  }

  void HandleMessage(AgentLink& link, AgentMessageType type, const SharedBytes& body) {
    if (type == AgentMessageType::kHello) {
      HandleHello(link, Deserialize<AgentHello>(body));
    } else if (type == AgentMessageType::kState) {
      link.is_attached = true;
      monitor_.UpdateProcess(link.index, Deserialize<ProcessState>(body));
    } else if (type == AgentMessageType::kOutput) {
      if (++link.output_position > link.written_output_count) {
        link.written_output_count = link.output_position;
        WriteOutput(Deserialize<ProcessOutput>(body));
      }
      link.stream->Send(AgentMessageType::kOutputPosition, link.output_position);
    } else if (type == AgentMessageType::kOutputPosition) {
      link.output_position = Deserialize<uint64_t>(body);
    } else if (type == AgentMessageType::kRefusal) {
      monitor_.EndJob({kExitInvalidUsage, Deserialize<std::string>(body)});
      link.is_stopped = true;
    }
  }

  // The output of an MPI program may be its only result.
  void WriteOutput(const ProcessOutput& output) {
    const bool is_standard = output.stream == STDOUT_FILENO;
    if (WriteAll((is_standard ? output_ : errors_).get(), output.text)) return;
    const std::string reason = std::generic_category().message(errno);
    if (!is_standard || monitor_.mode() == ProcessMode::kEnsemble) return;
    monitor_.EndJob({kExitFailure, fmt::format("cannot write the program's output to {}: {}",
                                               (output_directory_ / kStandardOutputFile).string(), reason)});
  }

  void HandleHello(AgentLink& link, const AgentHello& hello) {
    const AgentPlan& agent = plan_.agents[link.index];
    if (hello.session > plan_.session) {
      monitor_.EndJob(
          {kExitInterrupted, "a later `metacomm run` of this job has taken over host " + agent.host});
      link.is_stopped = true;
      return;
    }
    std::vector<ProcessId> lost_workers;
    if (link.agent_pid != 0 && hello.session != plan_.session) {
      link.is_retired = monitor_.HaveMpiRanksEnded(link.index);
      lost_workers = monitor_.RecordAgentReplacement(link.index);
    }
    if (link.is_retired && !HasRole(agent, ProcessRole::kGateway)) {
      link.is_stopped = true;
      if (link.connector_pid != 0) kill(-link.connector_pid, SIGKILL);
      return;
    }
    if (std::exchange(link.agent_pid, hello.pid) != hello.pid || hello.session != plan_.session)
      link.written_output_count = 0;
    status_writer_.SetAgent(agent, hello.pid);
    StartRequest request{
        .session = plan_.session, .run = plan_.run, .plan = agent, .is_temporary = plan_.is_temporary};
    request.directive = AdaptDirective(GetDirective(GetMonotonicTime()), agent);
    if (link.is_retired)
      std::erase_if(request.plan.ranges,
                    [](const auto& range) { return range.role != ProcessRole::kGateway; });
    if (agent.is_remote) request.files = IsServiceAgent(agent) ? gateway_files_ : rank_files_;
    request.agent_id = link.index + 1;
    // The agents of a temporary job remove their directories, and so leave no record of its end.
    if (HasRole(agent, ProcessRole::kGateway) && !agent.site_connector_command.empty() && !plan_.is_temporary)
      request.site_agents = ListSiteAgents(plan_.agents, agent.site);
    request.lost_workers = std::move(lost_workers);
    link.stream->Send(AgentMessageType::kStart, request);
    if (link.access && !link.has_hello) link.access->RecordSuccess(GetMonotonicTime());
    link.rejection_count = 0;
    link.has_hello = true;
  }

  Path output_directory_;
  const ProcessLock& lock_;
  AgentSignals* const agent_signals_;
  const FileDescriptor output_ =
      OpenFile(output_directory_ / kStandardOutputFile, O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor errors_ =
      OpenFile(output_directory_ / kStandardErrorFile, O_WRONLY | O_CREAT | O_APPEND);
  bool has_lost_directory_ = false;
  TimePoint next_directory_check_time_;
  const JobFiles rank_files_;
  const JobFiles gateway_files_;
  LaunchPlan plan_;
  SupervisorRole role_;
  PortReservation reservation_;
  // A command that joins a running job has removed the run's status.
  const bool is_continuation_ = ReadRunStatus(output_directory_).mode == JobMode::kEnsemble ||
                                ReadHolderState(output_directory_).has_seen_master;
  bool is_superseded_ = false;
  JobMonitor monitor_;
  StatusWriter status_writer_;
  Directive directive_;
  std::optional<TimePoint> termination_time_;  // The earliest.
  std::optional<TimePoint> stop_deadline_, shutdown_deadline_;
  EventLoop loop_;
  std::optional<SignalHandler> signals_;  // Unless this is a thread of an agent.
  SshWrapper ssh_wrapper_;
  ReturningSiteStarter returning_sites_{output_directory_, plan_,
                                        std::bind_front(&Supervisor::PrintMessage, this)};
  std::map<std::string, SiteAccess> site_accesses_;
  std::deque<AgentLink> links_;
};

}  // namespace

int RunSupervisor(const Path& output_directory, AgentSignals* agent_signals) {
  const bool is_origin = agent_signals == nullptr;
  if (is_origin) {
    CloseInheritedDescriptors();
    RaiseDescriptorLimit();
    PinDirectory(output_directory);
  }
  std::optional<LaunchPlan> plan = ReadLaunchPlan(output_directory);
  if (plan && is_origin) PinOutputDirectory(output_directory, plan->run.id);
  const auto lock = plan ? ProcessLock::TryAcquire(output_directory / kSupervisorLock) : nullptr;
  if (!lock) {
    throw Error(ErrorCode::kInvalidArgument,
                output_directory.string() + (plan ? " has another supervisor" : " has no launch plan"));
  }
  ClearHostShutdown(output_directory);
  // It ends with the other children, and ssh blocks it for seconds.
  if (is_origin && HasDroppedReplicas(output_directory))
    SpawnProcess(
        {.command = {GetExecutablePath(), "retire-replicas", output_directory}, .error = STDERR_FILENO});
  while (true) {
    // The run may have been extended on another master's host. A standby replica gets these from a
    // supervisor.
    if (const std::optional<LaunchPlan> committed_plan = ReadCommittedPlan(output_directory)) {
      plan = committed_plan;
      if (is_origin || !ReadHolderState(output_directory).IsStandby())
        WriteExtendedJobFiles(output_directory, *plan);
    }
    if (const auto exit_status = Supervisor(output_directory, *lock, *plan, agent_signals).Run()) {
      if (is_origin && lock->IsHeld()) RetireDroppedReplicas(output_directory);
      if (is_origin || agent_signals->has_stopped) lock->KeepUntilExit();
      return *exit_status;
    }
  }
}

bool HasOtherHosts(const LaunchPlan& plan) {
  return !plan.is_temporary &&
         (plan.has_manual_sites ||
          std::ranges::count(plan.agents, AgentPlacement::kFixedHost, &AgentPlan::placement) != 0);
}

bool InterruptSupervisor(const Path& output_directory) {
  const std::optional<LockHolder> holder = FindLockHolder(output_directory / kSupervisorLock);
  const std::optional<pid_t> pid = holder && holder->is_local ? std::optional(holder->pid) : std::nullopt;
  return pid &&
         (ReadRunStatus(output_directory).supervisor == SupervisorStatus{GetHostName(), *pid} ||
          ReadHolderState(output_directory).IsStandby()) &&
         kill(*pid, SIGINT) == 0;
}

std::optional<LaunchPlan> FindLivePlan(const Path& output_directory) {
  std::optional<LaunchPlan> plan = ReadLaunchPlan(output_directory);
  if (!plan || FindLockHolder(output_directory / kSupervisorLock)) return plan;
  const bool has_agents = std::ranges::any_of(plan->agents, [&](const AgentPlan& agent) {
    return !agent.is_remote && IsAgentRunning(output_directory, agent.name);
  });
  return has_agents ? plan : std::nullopt;
}

}  // namespace metacomm
