#include "launcher/agent/agent_daemon.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>
#include <future>
#include <iostream>
#include <iterator>
#include <thread>

#include "base/checksum.h"
#include "base/files/private_directory.h"
#include "launcher/agent/agent_protocol.h"
#include "launcher/agent/launch_record.h"
#include "launcher/agent/site_autonomy.h"
#include "launcher/batch/allocation_release.h"
#include "launcher/config/job_files.h"
#include "launcher/takeover/master_inputs.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr Duration kStartTimeout = 60s;
constexpr const char* kShutdownFile = "run/shutdown";

Path GetLockPath(const Path& directory, const std::string& name) {
  return directory / kRunDirectory / ("agent-" + name + kLockExtension);
}

// Reaches the socket through a descriptor of its directory, because sun_path holds only 107 bytes.
class SocketPath {
 public:
  SocketPath(const Path& directory, const std::string& name)
      : directory_(OpenFile(directory / kRunDirectory, O_PATH)) {
    fmt::format_to(address_.sun_path, "/proc/self/fd/{}/{:016x}.socket", directory_.get(),
                   ComputeChecksum(AsBytes(name)));
  }

  FileDescriptor Listen() const {
    unlink(address_.sun_path);
    FileDescriptor listener = CreateSocket();
    if (bind(listener.get(), GetAddress(), sizeof address_) != 0 || listen(listener.get(), 8) != 0) {
      ThrowSystemError("cannot create the agent's Unix socket");
    }
    return listener;
  }

  // Returns an invalid descriptor if no daemon listens.
  FileDescriptor Connect() const {
    FileDescriptor connection = CreateSocket();
    return connect(connection.get(), GetAddress(), sizeof address_) == 0 ? std::move(connection)
                                                                         : FileDescriptor();
  }

  void RemoveFile() const { unlink(address_.sun_path); }

 private:
  static FileDescriptor CreateSocket() {
    return FileDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  }
  const sockaddr* GetAddress() const { return reinterpret_cast<const sockaddr*>(&address_); }

  FileDescriptor directory_;
  sockaddr_un address_{AF_UNIX};
};

// Removes the pinned code of earlier launches, and returns the directory for that of `session`.
Path PrepareCodeDirectory(const Path& directory, uint64_t session) {
  const Path code_directory = directory / kCodeDirectory / std::to_string(session);
  std::error_code ignored;  // Other agents may be removing the same directories.
  for (const auto& entry : std::filesystem::directory_iterator(code_directory.parent_path(), ignored)) {
    if (entry.path().filename() < code_directory.filename()) std::filesystem::remove_all(entry, ignored);
  }
  return code_directory;
}

// Returns the output directory that the replica in `directory` serves, if the launch may be that of its copy.
std::optional<std::string> FindOtherOrigin(const Path& directory, const StartRequest& request) {
  if (!request.plan.is_remote || !HasRole(request.plan, ProcessRole::kReplica)) return std::nullopt;
  const JobDescription job = ParseJobDescription(request.files.at(kJobFile));
  if (!job.is_origin_unchecked || !std::filesystem::exists(directory / kJobDirectory / kJobFile))
    return std::nullopt;
  const std::string location = ReadJobDescription(directory / kJobDirectory).GetOriginLocation();
  return job.ListOriginLocations().contains(location) ? std::nullopt : std::optional(location);
}

bool HasOutcome(HolderSlot* slot) { return slot->holder() != nullptr && slot->holder()->state().outcome; }

class AgentDaemon {
 public:
  AgentDaemon(const Path& directory, const std::string& name, const ProcessLock& lock,
              SupervisorFunction run_supervisor)
      : directory_(directory),
        run_supervisor_(std::move(run_supervisor)),
        lock_(lock),
        socket_path_(directory, name),
        listener_(socket_path_.Listen()),
        signals_(
            loop_, [this] { HandleStopRequest(); },
            [this](pid_t pid, ExitCode exit) {
              if (pid == supervisor_pid_) supervisor_pid_ = 0;
              if (agent_) agent_->HandleChildExit(pid, exit);
              if (autonomy_) autonomy_->HandleChildExit(pid, exit);
              CheckProgress();
            }) {
    loop_.Watch(listener_.get(), EPOLLIN, [this](uint32_t) { AcceptSupervisor(); });
    loop_.StartPeriodicTimer(50ms, [this] { CheckProgress(); });
    loop_.StartPeriodicTimer(1s, [this] { StopIfAbandoned(); });
    loop_.StartPeriodicTimer(kSupervisorHeartbeatInterval, [this] {
      if (autonomy_) autonomy_->AdvanceTime();
    });
  }

  void Run() {
    AdoptOrphans();
    try {
      loop_.Run();
    } catch (const std::exception& error) {
      LogMessage(error.what());
      _exit(kExitFailure);  // Unwinding would wait for the supervisors.
    }
    socket_path_.RemoveFile();
    autonomy_.reset();
    agent_.reset();
    for (auto& [directory, thread] : supervisor_threads_) thread.signals.has_stopped = true;
    supervisor_threads_.clear();
    WaitForReapers();
    KillChildren(IsDaemonProcess);
    std::error_code ignored;  // Agents on a shared file system remove the same directory.
    if (removes_directory_) std::filesystem::remove_all(directory_, ignored);
  }

 private:
  struct SupervisorThread {
    AgentSignals signals;
    std::future<void> completion;  // Its destructor waits.

    bool IsRunning() const {
      return completion.valid() && completion.wait_for(0s) != std::future_status::ready;
    }
  };

  void KeepSupervisor(const Path& directory) {
    if (supervisor_pid_ != 0 || FindLockHolder(directory / kSupervisorLock)) return;
    // That of the output directory is a process, so that it can restart this agent.
    if (directory == directory_) {
      supervisor_pid_ = StartSupervisor(directory);
    } else if (SupervisorThread& thread = supervisor_threads_[directory]; !thread.IsRunning()) {
      thread.completion = std::async(std::launch::async, [this, directory, &thread] {
        try {
          run_supervisor_(directory, &thread.signals);
        } catch (const std::exception& error) {
          LogMessage(error.what());
        }
      });
    }
  }

  // SIGINT comes from `metacomm cancel` or `metacomm run`, and concerns the job. SIGTERM stops only this
  // host.
  void HandleStopRequest() {
    const bool is_shutdown = signals_.stop_signal() == SIGTERM;
    for (const auto& [directory, thread] : supervisor_threads_) {
      if (is_shutdown) MarkHostShutdown(directory);
    }
    if (is_shutdown || supervisor_threads_.empty()) return StopAgent();
    for (auto& [directory, thread] : supervisor_threads_)
      thread.signals.interruption_count += thread.IsRunning();
  }

  bool IsAttached() const { return supervisor_ && supervisor_->IsOpen(); }

  void AcceptSupervisor() {
    FileDescriptor connection(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!connection) return;
    AgentStream::Callbacks callbacks{
        .on_message = [this](AgentMessageType type, const SharedBytes& body) { HandleMessage(type, body); },
        .on_closed =
            [this](const std::string& reason) {
              if (!reason.empty()) LogMessage(reason);
            }};
    // A new connection replaces one whose loss has not been noticed yet.
    supervisor_.emplace(loop_, std::move(connection), AgentStream::Side::kAgent, std::move(callbacks));
    supervisor_->Send(AgentMessageType::kHello, AgentHello{getpid(), session_});
    is_reporting_ = false;
  }

  void HandleMessage(AgentMessageType type, const SharedBytes& body) {
    if (type == AgentMessageType::kHeartbeat && is_reporting_) {
      autonomy_->RecordHeartbeat();
    } else if (type == AgentMessageType::kDirective && is_reporting_) {
      ApplyDirective(Deserialize<Directive>(body));
    } else if (type == AgentMessageType::kDemand && is_reporting_) {
      autonomy_->HandleSupervisorDemand(Deserialize<SiteDemand>(body));
    } else if (type == AgentMessageType::kOutputPosition && is_reporting_) {
      ReleaseOutput(Deserialize<uint64_t>(body));
    } else if (type == AgentMessageType::kStart) {
      const auto request = Deserialize<StartRequest>(body);
      if (const auto location =
              agent_ && request.session == session_ ? std::nullopt : FindOtherOrigin(directory_, request))
        return supervisor_->Send(
            AgentMessageType::kRefusal,
            *location + " has continued this run, and has its replicas; repeat the command");
      // The supervisor of a launch that is ending may still be telling its hosts to stop.
      if (!agent_ && request.directive.stop_stage != StopStage::kRunning) {
        if (const uint64_t session = ReadJobFilesSession(); session > request.session)
          return supervisor_->Send(AgentMessageType::kHello, AgentHello{getpid(), session});
      }
      if (!agent_) StartAgent(request);
      if (request.session != session_) return StopAgent();
      const bool has_more_sites =
          request.plan.is_remote && ParseJobDescription(request.files.at(kJobFile)).CountActiveSites() >
                                        agent_->job().CountActiveSites();
      if (has_more_sites) WriteJobFiles(directory_ / kJobDirectory, request.files);
      agent_->FollowAddedSites();
      agent_->RemoveWorkers(request.plan);
      autonomy_->HandleRequest(request);
      is_reporting_ = true;
      // The output precedes the states, which may end the job.
      supervisor_->Send(AgentMessageType::kOutputPosition, output_position_);
      for (const ProcessOutput& output : held_output_) supervisor_->Send(AgentMessageType::kOutput, output);
      ApplyDirective(request.directive);
      agent_->ReportAllStates();
    }
    CheckProgress();
  }

  void ApplyDirective(const Directive& directive) {
    if (directive.outcome) {
      const SiteMonitor* monitor = agent_->site_monitor();
      if (monitor != nullptr && monitor->IsGivenUp(directive.takeover_count)) return;
      autonomy_->EndLaunch(directive.takeover_count);
    }
    agent_->ApplyDirective(directive);
  }

  uint64_t ReadJobFilesSession() const { return ReadLaunchRecord(directory_, kJobFilesRecordName).session; }

  void StartAgent(const StartRequest& request) {
    if (request.plan.is_remote && ReadJobFilesSession() != request.session)
      WriteLaunchRecord(directory_, kJobFilesRecordName, {request.session});
    if (request.plan.is_remote) WriteJobFiles(directory_ / kJobDirectory, request.files);
    if (HasRole(request.plan, ProcessRole::kMaster)) master_input_ = TakeStandardInput(directory_);
    NodeAgent::Callbacks callbacks{
        .on_state =
            [this](const ProcessState& state) {
              if (is_reporting_) supervisor_->Send(AgentMessageType::kState, state);
              // The acknowledgement of an empty output confirms the state.
              if (state.mode == ProcessMode::kMpi && state.has_ended && state.is_finished)
                SendOutput({STDOUT_FILENO});
            },
        .on_output = [this](int stream, std::string_view text) { SendOutput({stream, std::string(text)}); },
        .on_supervisor_needed = std::bind_front(&AgentDaemon::KeepSupervisor, this)};
    NodeAgentOptions options{request.plan,
                             request.run,
                             directory_ / kJobDirectory,
                             directory_,
                             master_input_.get(),
                             false,
                             PrepareCodeDirectory(directory_, request.session),
                             !request.is_temporary,
                             request.session};
    options.agent_id = request.agent_id;
    options.master_silence = request.master_silence;
    autonomy_.emplace(agent_.emplace(loop_, std::move(options), std::move(callbacks)), directory_, request);
    agent_->ReportLostWorkers(request.lost_workers);
    session_ = request.session;
    is_remote_ = request.plan.is_remote;
    removes_directory_ = request.is_temporary && request.plan.is_remote;
  }

  void SendOutput(const ProcessOutput& output) {
    // An ensemble must go on without a supervisor. The output of an MPI program may be its only result.
    if (held_size_ > kMaximumQueuedOutput && !IsAttached() && !agent_->is_mpi_job()) {
      WriteAll(STDERR_FILENO, output.text);
      return;
    }
    held_size_ += output.text.size();
    held_output_.push_back(output);
    if (is_reporting_) supervisor_->Send(AgentMessageType::kOutput, output);
    UpdateOutputPause();
  }

  void UpdateOutputPause() {
    agent_->SetOutputPaused(held_size_ > kMaximumQueuedOutput && (IsAttached() || agent_->is_mpi_job()));
  }

  void ReleaseOutput(uint64_t acknowledged_position) {
    for (; output_position_ < acknowledged_position && !held_output_.empty(); ++output_position_) {
      held_size_ -= held_output_.front().text.size();
      held_output_.pop_front();
    }
  }

  void StopAgent() {
    if (!agent_) return loop_.Stop();
    agent_->ApplyDirective({.stop_stage = StopStage::kTerminating});
  }

  void CheckProgress() {
    if (!agent_) return;
    UpdateOutputPause();
    if (!agent_->is_stopping() && agent_->IsRemoved()) StopAgent();
    if (!agent_->IsStopped() || (IsAttached() && supervisor_->GetQueuedSize() > 0)) return;
    for (const ProcessOutput& output : std::exchange(held_output_, {})) WriteAll(STDERR_FILENO, output.text);
    loop_.Stop();
  }

  // Ends a daemon that no supervisor will stop.
  void StopIfAbandoned() {
    if (!lock_.IsHeld()) return StopAgent();
    const TimePoint now = GetMonotonicTime();
    if (IsAttached() && !(autonomy_ && autonomy_->IsSupervisorSilent())) last_attached_time_ = now;
    const Duration detached_time = now - last_attached_time_;
    if (detached_time < 5s) return;
    if (!agent_) return StopAgent();
    const SiteMonitor* monitor = agent_->site_monitor();
    const bool has_ensemble_ended = monitor != nullptr && monitor->GetFinalState();
    const bool has_job_ended =
        detached_time > 30s &&
        (HasJobEnded() || (has_ensemble_ended && !agent_->has_ranks() && agent_->holder_slots().empty()));
    // The master's host has no access to every site, so an ensemble goes on for as long as it has a master.
    const Duration unsupervised_time =
        agent_->is_ensemble() ? std::min(detached_time, agent_->GetMasterSilence()) : detached_time;
    const bool has_outcome = std::ranges::any_of(agent_->holder_slots(), HasOutcome);
    // A holder of the log waits for the committed outcome.
    const bool has_launch_ended = autonomy_->has_launch_ended() && agent_->holder_slots().empty();
    if (!has_outcome && !has_launch_ended && !has_job_ended &&
        !(detached_time > 30s && agent_->DescribeLossOfRun()) &&
        unsupervised_time <= std::max<Duration>(2 * agent_->job().site_autonomy, 1h))
      return;
    if (has_outcome || (has_job_ended && has_ensemble_ended))
      autonomy_->EndLaunch(monitor != nullptr ? monitor->takeover_count() : 0);
    // A connection that is silent may never take the last output.
    supervisor_.reset();
    is_reporting_ = false;
    StopAgent();
  }

  bool HasJobEnded() const {
    // The other ranks may still run, and the supervisor would take those of this host for lost.
    if (agent_->is_mpi_job() && is_remote_ && !held_output_.empty()) return false;
    if (agent_->has_ranks()) return agent_->HaveRanksEnded();
    // The file exists on the master's host.
    const auto status = ConvertOrDefault<JobStatus>(ReadJsonFile(directory_ / kMasterStatusFile));
    return (status.state == JobState::kComplete || status.state == JobState::kFailed) &&
           status.incarnation >= session_;
  }

  Path directory_;
  const SupervisorFunction run_supervisor_;
  const ProcessLock& lock_;
  SocketPath socket_path_;
  FileDescriptor listener_;
  EventLoop loop_;
  SignalHandler signals_;
  std::optional<AgentStream> supervisor_;
  bool is_reporting_ = false;  // The supervisor on this connection has this agent's session.
  TimePoint last_attached_time_ = GetMonotonicTime();
  uint64_t session_ = 0;
  bool is_remote_ = false;
  bool removes_directory_ = false;
  FileDescriptor master_input_;
  std::deque<ProcessOutput> held_output_;  // Not yet acknowledged.
  uint64_t output_position_ = 0;           // The number of acknowledged outputs.
  size_t held_size_ = 0;
  std::optional<NodeAgent> agent_;
  std::optional<SiteAutonomy> autonomy_;  // Set with agent_.
  pid_t supervisor_pid_ = 0;
  std::map<Path, SupervisorThread> supervisor_threads_;
};

// Returns the canonical path.
Path PinAgentDirectory(const AgentOptions& options) {
  if (options.output_run_id != 0) {
    PinOutputDirectory(options.directory, options.output_run_id);
    return options.directory;
  }
  ClaimPrivateDirectory(options.directory, "directory");
  CreatePrivateDirectory(options.directory);
  std::filesystem::create_directories(options.directory / kLogsDirectory);
  CreatePrivateDirectory(options.directory / kRunDirectory);
  Path directory = std::filesystem::canonical(options.directory);
  PinDirectory(directory);
  return directory;
}

// A copy that runs on another host has the path, run id and master_host of its original.
void CheckOriginHost(const AgentOptions& options) {
  const Path job_directory = options.directory / kJobDirectory;
  if (options.origin_host.empty() || !std::filesystem::exists(job_directory / kJobFile)) return;
  const std::string host = ReadJobDescription(job_directory).origin_host;
  if (host.empty() || host == options.origin_host) return;
  throw Error(
      ErrorCode::kFenced,
      fmt::format("{} was last run on host {}, and is not the output directory of the launch on host {}",
                  options.directory.string(), host, options.origin_host));
}

FileDescriptor ConnectToDaemon(const AgentOptions& options) {
  CheckOriginHost(options);
  const Path directory = PinAgentDirectory(options);
  const std::string& name = options.name;
  const SocketPath socket_path(directory, name);
  const Path log_path = directory / kLogsDirectory / (name + ".log");
  const TimePoint deadline = GetMonotonicTime() + kStartTimeout;
  for (pid_t daemon = 0; GetMonotonicTime() < deadline; std::this_thread::sleep_for(2ms)) {
    if (FileDescriptor connection = socket_path.Connect()) return connection;
    const std::optional<LockHolder> holder = FindLockHolder(GetLockPath(directory, name));
    if (daemon == 0 && !(holder && holder->is_local)) {
      const FileDescriptor log = OpenFile(log_path, O_WRONLY | O_CREAT | O_APPEND);
      daemon =
          SpawnProcess({.command = {GetExecutablePath(), "agent", "--daemon", "--name", name, "--directory",
                                    directory, "--output-of-run", std::to_string(options.output_run_id)},
                        .output = log.get(),
                        .error = log.get(),
                        .is_daemon = true});
    } else if (daemon != 0 && waitpid(daemon, nullptr, WNOHANG) != 0) {
      throw Error(ErrorCode::kSystem, "the agent cannot start: " + GetLastLine(ReadFile(log_path)));
    }
  }
  throw Error(ErrorCode::kSystem, "timeout while waiting for the agent; see " + log_path.string());
}

void CopyUntilClosed(int source, int destination) {
  char buffer[65536];
  for (ssize_t size = 0; (size = read(source, buffer, sizeof buffer)) > 0;) {
    if (!WriteAll(destination, {buffer, static_cast<size_t>(size)})) return;
  }
}

}  // namespace

int RunAgentConnector(const AgentOptions& options) {
  CloseInheritedDescriptors();
  signal(SIGPIPE, SIG_IGN);
  const FileDescriptor connection = ConnectToDaemon(options);
  std::thread([descriptor = connection.get()] {
    CopyUntilClosed(STDIN_FILENO, descriptor);
    shutdown(descriptor, SHUT_WR);
  }).detach();
  CopyUntilClosed(connection.get(), STDOUT_FILENO);
  _exit(0);  // The other thread may be blocked in read.
}

int RunAgentStart(const AgentOptions& options) {
  CloseInheritedDescriptors();
  const std::string input(std::istreambuf_iterator<char>(std::cin), {});
  const auto request = Deserialize<StartRequest>(SharedBytes::Copy(AsBytes(input)));
  const Path directory = PinAgentDirectory(options);
  const LaunchRecord record = ReadLaunchRecord(directory, options.name);
  if (record.Supersedes(request.session)) return kLaunchEndedExitStatus;
  const std::optional<LockHolder> holder = FindLockHolder(GetLockPath(directory, options.name));
  if (holder && holder->is_local && record.session == request.session) return 0;
  EventLoop loop;
  std::string failure = "the agent has exited, or has not answered";
  AgentStream stream(loop, ConnectToDaemon(options), AgentStream::Side::kSupervisor,
                     {[&](AgentMessageType type, const SharedBytes& body) {
                        if (type == AgentMessageType::kHello) return;
                        failure = type == AgentMessageType::kRefusal ? Deserialize<std::string>(body) : "";
                        loop.Stop();
                      },
                      [&](const std::string&) { loop.Stop(); }});
  stream.Send(AgentMessageType::kStart, request);
  loop.StartTimer(kStartTimeout, [&] { loop.Stop(); });
  loop.Run();
  if (!failure.empty()) throw Error(ErrorCode::kSystem, failure);
  return 0;
}

int RunAgentDaemon(const AgentOptions& options, SupervisorFunction run_supervisor) {
  const Path directory = PinAgentDirectory(options);
  const Path lock_path = GetLockPath(directory, options.name);
  const auto lock = ProcessLock::TryAcquire(lock_path);
  if (!lock) {
    throw Error(ErrorCode::kSystem, fmt::format("another agent is named {}: {}", options.name,
                                                FindLockHolder(lock_path).value_or(LockHolder()).Describe()));
  }
  AgentDaemon(directory, options.name, *lock, std::move(run_supervisor)).Run();
  return 0;
}

pid_t StartSupervisor(const Path& output_directory) {
  const FileDescriptor output =
      OpenFile(output_directory / kStandardOutputFile, O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor error = OpenFile(output_directory / kStandardErrorFile, O_WRONLY | O_CREAT | O_APPEND);
  return SpawnProcess({.command = {GetExecutablePath(), "supervisor", output_directory},
                       .output = output.get(),
                       .error = error.get(),
                       .is_daemon = true});
}

bool IsDaemonProcess(pid_t pid) {
  const std::string command = ReadMetacommCommand(pid);
  return command == "supervisor" || command == "agent" || IsAllocationRelease(pid);
}

void MarkHostShutdown(const Path& holder_directory) {
  const FileDescriptor file(open(ResolvePinnedPath(holder_directory / kShutdownFile).c_str(),
                                 O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
}

bool IsHostShuttingDown(const Path& holder_directory) {
  return access(ResolvePinnedPath(holder_directory / kShutdownFile).c_str(), F_OK) == 0;
}

void ClearHostShutdown(const Path& holder_directory) {
  unlink(ResolvePinnedPath(holder_directory / kShutdownFile).c_str());
}

bool IsAgentRunning(const Path& directory, const std::string& name) {
  return FindLockHolder(GetLockPath(directory, name)).has_value();
}

void TerminateAgent(const Path& directory, const std::string& name) {
  const std::optional<LockHolder> holder = FindLockHolder(GetLockPath(directory, name));
  if (holder && holder->is_local) kill(holder->pid, SIGTERM);
}

}  // namespace metacomm
