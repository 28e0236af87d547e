#include "launcher/agent/pilot.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/signalfd.h>

#include <charconv>
#include <csignal>

#include "ensemble/context/environment.h"
#include "launcher/agent/allocation_task.h"
#include "launcher/agent/pilot_protocol.h"
#include "launcher/batch/job_tracker.h"
#include "transport/socket.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr Duration kPilotRedialInterval = 500ms;
constexpr size_t kLogPieceSize = 256 << 10;

PilotTask ParsePilotTask(const std::string& digits) {
  Bytes bytes;
  for (size_t offset = 0; offset + 2 <= digits.size(); offset += 2)
    std::from_chars(&digits[offset], &digits[offset] + 2, bytes.emplace_back(), 16);
  return Deserialize<PilotTask>(SharedBytes::Copy(bytes));
}

// Gives every pilot of a site the same settings, so that their workers have one context.
void ReplaceSettings(const PilotGrant& grant, const JobDescription& job, const Variables& own_settings) {
  for (const auto& [name, value] : own_settings) {
    if (!MatchesVariable(job.live_variables, name)) unsetenv(name.c_str());
  }
  for (const auto& [name, value] : grant.variables) {
    const bool keeps_own = MatchesVariable(job.live_variables, name) || name == "HOME";
    setenv(name.c_str(), value.c_str(), keeps_own ? 0 : 1);
  }
}

class Pilot {
 public:
  explicit Pilot(const PilotOptions& options)
      : ticket_(Deserialize<PilotTicket>(SharedBytes::Copy(AsBytes(ReadFile(options.ticket_path))))),
        system_(GetBatchSystem(ticket_.system)),
        hello_{.agent_id = options.agent_id, .request_id = options.request_id},
        signals_(loop_, [this] { HandleTermination(); }, std::bind_front(&Pilot::HandleChildExit, this)) {
    WatchWarnings();
    AdoptOrphans();
    hello_.task = options.task.empty() ? StartOtherNodes(options) : ParsePilotTask(options.task);
    hello_.settings = SelectSettings(GetProcessVariables(), hello_.task.host);
  }

  int Run() {
    DialAgent();
    loop_.StartTimer(ticket_.connection_timeout, [this] {
      if (task_) return;
      LogMessage(fmt::format("host {} cannot reach the submit host at {}: {}", hello_.task.host,
                             FormatAddress(ticket_.address), dial_error_));
      exit_status_ = 1;
      loop_.Stop();
    });
    loop_.Run();
    ForwardLog();
    if (connection_) connection_->Flush();
    KillChildren();
    return exit_status_;
  }

 private:
  // Returns this node's task.
  PilotTask StartOtherNodes(const PilotOptions& options) {
    JobPlacement placement = system_.ReadPlacement(
        GetProcessVariables(), [](const std::string& path) { return ReadFileIfExists(path).value_or(""); });
    if (placement.hosts.empty()) placement = {{{GetHostName()}}, false};
    PilotTask first{.count = static_cast<uint32_t>(placement.hosts.size()),
                    .slot_count = placement.hosts.front().slot_count,
                    .total_slot_count = 0,
                    .slots_are_cores = placement.slots_are_cores,
                    .host = placement.hosts.front().name,
                    .memory_size = placement.memory_size};
    for (const JobHost& host : placement.hosts) first.total_slot_count += host.slot_count;
    const JobNames names{ticket_.name_prefix, hello_.agent_id};
    const Path script_path =
        Path(options.ticket_path).replace_filename(GetScriptName(names.FormatName(hello_.request_id)));
    for (PilotTask task = first; ++task.index < task.count;) {
      const JobHost& host = placement.hosts[task.index];
      task.first_slot += std::exchange(task.slot_count, host.slot_count);
      task.host = host.name;
      CommandLine command = system_.MakeRemotePrefix(host);
      AppendWords(command,
                  {"/bin/sh", script_path, fmt::format("--task={:02x}", fmt::join(Serialize(task), ""))});
      remote_pids_.insert(
          SpawnProcess({.command = command, .output = STDERR_FILENO, .error = STDERR_FILENO}));
    }
    return first;
  }

  // A blocked signal is queued although SignalHandler ignores it.
  void WatchWarnings() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int number : {SIGUSR1, SIGUSR2}) sigaddset(&signals, number);
    sigprocmask(SIG_BLOCK, &signals, nullptr);
    warnings_ = FileDescriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
    if (!warnings_) ThrowSystemError("signalfd");
    loop_.Watch(warnings_.get(), EPOLLIN, [this](uint32_t) {
      for (signalfd_siginfo information{}; read(warnings_.get(), &information, sizeof information) > 0;)
        HandleWarning(static_cast<int>(information.ssi_signo));
    });
  }

  // A batch system may not signal the workers, which lead their own process groups.
  void HandleWarning(int signal_number) {
    if (system_.AnnouncesEnd(signal_number)) return HandleTermination();
    if (!task_) return;
    for (const pid_t pid : task_->ListWorkers()) kill(pid, signal_number);
  }

  void HandleTermination() {
    if (!task_) return loop_.Stop();
    task_->AnnounceEnd();
    task_->HandleTermination();
  }

  void HandleChildExit(pid_t pid, ExitCode exit) {
    if (remote_pids_.erase(pid) != 0 && !exit.IsSuccess())
      LogMessage("the command that runs the workers of another node " + exit.Describe());
    if (task_) task_->HandleChildExit(pid, exit);
  }

  void DialAgent() {
    const Credentials credentials{ticket_.job_id, ticket_.secret, ticket_.identity};
    connection_ = Dial(
        loop_, ticket_.address, credentials.ExpectPeer({ClientRole::kAgent, 0, ticket_.identity.site}),
        {.on_frame = [this](FrameType,
                            const SharedBytes& frame) { HandleMessage(Deserialize<PilotMessage>(frame)); },
         .on_closed =
             [this](const Error& error) {
               dial_error_ = error.what();
               if (task_) return task_->AllowExit();
               loop_.StartTimer(kPilotRedialInterval, [this] { DialAgent(); });
             }});
    SendPilotMessage(*connection_, AgentMessageType::kHello, Serialize(hello_));
  }

  void HandleMessage(const PilotMessage& message) {
    if (message.type == AgentMessageType::kRefusal) {
      LogMessage("the agent has no use for this job: " + Deserialize<std::string>(message.body));
      is_refused_ = true;
      if (!task_) return loop_.Stop();
      task_->HandleDirective({.stop_stage = StopStage::kTerminating});
      task_->AllowExit();
    } else if (message.type == kPilotExitMessage && task_) {
      task_->AllowExit();
    } else if (message.type == AgentMessageType::kStart && !task_) {
      StartTask(Deserialize<PilotGrant>(message.body));
    } else if (message.type == AgentMessageType::kDirective && task_) {
      const auto directive = Deserialize<PilotDirective>(message.body);
      is_output_paused_ = directive.is_output_paused;
      task_->HandleDirective(directive.directive);
    }
  }

  void StartTask(const PilotGrant& grant) {
    NodeAgentOptions agent{.plan = grant.plan,
                           .run = grant.run,
                           .directory = grant.directory,
                           .code_directory = grant.code_directory,
                           .session = grant.session};
    if (grant.directory.empty()) {
      agent.plan.working_directory = std::filesystem::current_path();
      agent.directory = std::filesystem::absolute(kPilotInstallationDirectory) / "site";
      agent.code_directory = agent.directory / kCodeDirectory;
      std::filesystem::create_directories(agent.directory / kLogsDirectory);
      log_ = OpenFile(agent.directory / kLogsDirectory / (agent.plan.name + ".log"), O_RDONLY | O_CREAT);
      loop_.StartPeriodicTimer(1s, [this] { ForwardLog(); });
      WriteJobFiles(agent.directory / kJobDirectory,
                    {{kJobFile, grant.job_text}, {kSecretFile, ticket_.secret}});
    }
    agent.job_directory = agent.directory / kJobDirectory;
    ReplaceSettings(grant, ParseJobDescription(grant.job_text), hello_.settings);
    if (grant.remaining_time) {
      agent.host_deadline = GetMonotonicTime() + *grant.remaining_time;
      loop_.StartTimer(*grant.remaining_time, [this] { HandleTermination(); });
    }
    task_.emplace(loop_, AllocationTask::Options{agent, hello_.task.index, "", grant.idle_timeout},
                  AllocationTask::Channel{[this](AgentMessageType type, const Bytes& body) {
                                            SendPilotMessage(*connection_, type, body);
                                          },
                                          [this] { return GetQueuedSize(); },
                                          // The job ends with its first node's script.
                                          [this] {
                                            if (remote_pids_.empty() || is_refused_) loop_.Stop();
                                          }});
  }

  // The node's own files are lost with the job.
  void ForwardLog() {
    std::string text(kLogPieceSize, '\0');
    const ssize_t size = log_ ? read(log_.get(), text.data(), text.size()) : 0;
    if (size <= 0) return;
    text.resize(size);
    SendPilotMessage(*connection_, AgentMessageType::kOutput,
                     Serialize(ProcessOutput{kPilotLogStream, text}));
  }

  size_t GetQueuedSize() const {
    if (!connection_->IsOpen()) return 0;
    return is_output_paused_ ? SIZE_MAX : connection_->GetQueuedSize();
  }

  const PilotTicket ticket_;
  const BatchSystem& system_;
  PilotHello hello_;
  EventLoop loop_;
  SignalHandler signals_;
  FileDescriptor warnings_, log_;
  std::set<pid_t> remote_pids_;
  std::unique_ptr<Connection> connection_;
  std::string dial_error_ = "it does not answer";
  std::optional<AllocationTask> task_;
  bool is_output_paused_ = false, is_refused_ = false;
  int exit_status_ = 0;
};

}  // namespace

int RunPilot(const PilotOptions& options) { return Pilot(options).Run(); }

}  // namespace metacomm
