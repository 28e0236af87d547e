#include "ensemble/worker/resources/node_server.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "base/system/blocking_write.h"
#include "base/system/descriptor_pairs.h"
#include "base/system/executable.h"
#include "base/system/message_socket.h"
#include "base/system/old_kernel.h"
#include "base/system/orphan_processes.h"
#include "ensemble/observer/observer.h"
#include "ensemble/worker/drain_signal.h"
#include "ensemble/worker/resources/node_state.h"
#include "transport/socket.h"

namespace metacomm {
namespace {

constexpr int kWorkerDescriptor = 3, kFirstNodeDescriptor = 4;

[[noreturn]] void ExecuteRemoteCommand(const RemoteCommand& command) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (int number = 1; number < SIGRTMIN; ++number) signal(number, SIG_DFL);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  std::vector<std::string> variables;
  for (const auto& [name, value] : command.variables) variables.emplace_back(name).append("=").append(value);
  const std::vector<std::string> arguments = {"sh", "-c", command.script};
  if (chdir(command.directory.c_str()) == 0)
    execve("/bin/sh", ListStringPointers(arguments).data(), ListStringPointers(variables).data());
  std::perror(("metacomm-rsh: the hosts of a site must share " + command.directory).c_str());
  _exit(255);
}

// As with ssh, the status follows when the command has ended and nothing has its output open.
void ServeRemoteCommand(int socket, const NodeServerOptions& options) {
  if (!AuthenticateNode(socket, options.invitation.token, options.silence_timeout)) return;
  SetReceiveTimeout(socket, {});
  std::optional<Bytes> request = ReceiveMessage(socket);
  if (!request) return;
  auto command = Deserialize<RemoteCommand>(std::move(*request));
  for (const auto& [name, value] : options.variables) command.variables[name] = value;
  Pipe input, output, error;
  const pid_t pid = fork();
  if (pid == 0) {
    dup2(input.read_end.get(), STDIN_FILENO);
    dup2(output.write_end.get(), STDOUT_FILENO);
    dup2(error.write_end.get(), STDERR_FILENO);
    ExecuteRemoteCommand(command);
  }
  if (pid < 0) return;
  input.read_end = {};
  output.write_end = {};
  error.write_end = {};
  std::thread input_thread([socket, pipe = std::move(input.write_end)]() mutable {
    while (const std::optional<Bytes> message = ReceiveMessage(socket)) {
      if (message->size() <= 1 || !WriteBlocking(pipe.get(), ByteView(*message).subspan(1), write)) pipe = {};
    }
  });
  std::array<pollfd, 2> events = {{{output.read_end.get(), POLLIN}, {error.read_end.get(), POLLIN}}};
  Bytes block(64 << 10);
  while (events[0].fd >= 0 || events[1].fd >= 0) {
    poll(events.data(), events.size(), -1);
    for (pollfd& event : events) {
      if (event.revents == 0) continue;
      const ssize_t size = read(event.fd, block.data(), block.size());
      if (size <= 0) event.fd = -1;
      if (size > 0)
        SendStreamData(socket, &event == events.data() ? RemoteStream::kOutput : RemoteStream::kError,
                       ByteView(block).first(size));
    }
  }
  int status = 0;
  waitpid(pid, &status, 0);
  const auto code = static_cast<uint8_t>(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
  SendStreamData(socket, RemoteStream::kStatus, {&code, 1});
  // Closing a socket with unread input would discard the output.
  input_thread.join();
}

void AcceptRemoteCommand(int listener, int first_node, const NodeServerOptions& options) {
  const FileDescriptor socket = AcceptSocket(listener);
  if (!socket || fork() != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (const int descriptor : {listener, first_node, kWorkerDescriptor}) close(descriptor);
  try {
    ServeRemoteCommand(socket.get(), options);
  } catch (const std::exception& error) {
    LogMessage(error.what());
  }
  _exit(0);
}

// Returns whether the first node has ended the attempt.
bool ServeAttempt(int first_node, const NodeServerOptions& options) {
  const FileDescriptor listener = ListenOn({GetLocalAddress(first_node).host, 0});
  SendMessage(first_node,
              Serialize(NodeAddress{options.host, std::string(GetEnvironmentVariable("SLURMD_NODENAME")),
                                    GetLocalAddress(listener.get()), options.query_port}));
  sigset_t termination;
  sigemptyset(&termination);
  sigaddset(&termination, SIGTERM);
  FileDescriptor signals(signalfd(-1, &termination, SFD_CLOEXEC));
  // It counts heartbeats, so that a suspension of this host is no silence.
  int64_t missed_count = 0;
  uint32_t granted_epoch = 0;
  FenceStatus sent_status;
  for (TimePoint heartbeat_time; missed_count <= options.silence_timeout / kNodeHeartbeatInterval;) {
    pollfd events[] = {
        {first_node, POLLIN}, {kWorkerDescriptor, POLLIN}, {listener.get(), POLLIN}, {signals.get(), POLLIN}};
    poll(events, std::size(events), static_cast<int>(kNodeHeartbeatInterval / 1ms));
    if (events[3].revents != 0 && !Observer::GetInstance().DefersTermination()) return false;
    if (events[3].revents != 0) signals = {};
    NodeSignal received{};
    if (events[1].revents != 0) {
      if (read(kWorkerDescriptor, &received, 1) > 0) SendNodeSignal(first_node, received);
      return false;
    }
    if (events[0].revents != 0) {
      if (read(first_node, &received, 1) <= 0) return false;
      if (received == NodeSignal::kEnded) return true;
      if (received == NodeSignal::kFence) {
        std::optional<Bytes> message = ReceiveMessage(first_node);
        if (!message) return false;
        granted_epoch = Deserialize<uint32_t>(std::move(*message));
      }
      missed_count = 0;
    }
    // This process shares the observer's page with its worker.
    if (const FenceStatus status = Observer::GetInstance().UpdateFence(granted_epoch);
        std::exchange(sent_status, status) != status)
      SendNodeSignal(first_node, NodeSignal::kFence, Serialize(status));
    if (events[2].revents != 0) AcceptRemoteCommand(listener.get(), first_node, options);
    while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
    if (GetMonotonicTime() < heartbeat_time) continue;
    heartbeat_time = GetMonotonicTime() + kNodeHeartbeatInterval;
    SendNodeSignal(first_node, NodeSignal::kHeartbeat);
    ++missed_count;
  }
  return false;
}

[[noreturn]] void RunNodeServer(int worker_socket, int first_node, const NodeServerOptions& options) {
  // The agent kills the process group of a worker that has exited.
  setpgid(0, 0);
  prctl(PR_SET_NAME, "metacomm-nodes");
  first_node = fcntl(first_node, F_DUPFD, kFirstNodeDescriptor + 1);
  dup2(worker_socket, kWorkerDescriptor);
  dup2(first_node, kFirstNodeDescriptor);
  CloseDescriptorsFrom(kFirstNodeDescriptor + 1);
  AdoptOrphans();
  // All are blocked. A handler would make this process look like a model that takes --checkpoint-signal.
  for (int number = 1; number < SIGRTMIN; ++number) {
    struct sigaction action{};
    __sigaction(number, &action, nullptr);
  }
  bool has_ended = false;
  try {
    Observer::GetInstance().InstallFilter();
    has_ended = ServeAttempt(kFirstNodeDescriptor, options);
  } catch (const std::exception& exception) {
    LogMessage(exception.what());
  }
  KillChildren();
  std::error_code error;
  std::filesystem::remove_all(options.variables.at("TMPDIR"), error);
  if (has_ended) SendNodeSignal(kWorkerDescriptor, NodeSignal::kEnded);
  _exit(0);
}

}  // namespace

NodeServer::NodeServer(NodeServerOptions options)
    : first_node_(ConnectToNode({options.invitation.address, options.invitation.port},
                                options.invitation.token, options.silence_timeout)),
      query_listener_(ListenOn({GetLocalAddress(first_node_.get()).host, 0})),
      token_(options.invitation.token),
      silence_timeout_(options.silence_timeout) {
  options.query_port = GetLocalAddress(query_listener_.get()).port;
  SetReceiveTimeout(first_node_.get(), options.silence_timeout);
  std::optional<Bytes> message = ReceiveMessage(first_node_.get());
  if (!message) throw Error(ErrorCode::kSystem, "the first node of a member has ended its attempt early");
  auto assignment = Deserialize<NodeAssignment>(std::move(*message));
  // Two allocations on one machine are two nodes, which a launcher must be able to tell apart.
  const std::string machine_name = options.host;
  for (int number = 2; assignment.host_names.contains(options.host); ++number)
    options.variables["METACOMM_HOST"] = options.host = fmt::format("job{}-{}", number, machine_name);
  SocketPair sockets;
  // The first node's directory for temporary files is local to that.
  std::error_code error;
  std::string temporary_path =
      std::filesystem::weakly_canonical(std::filesystem::temp_directory_path(error), error) /
      "metacomm-node-XXXXXX";
  if (mkdtemp(temporary_path.data()) == nullptr) ThrowSystemError("cannot create " + temporary_path);
  options.variables["TMPDIR"] = temporary_path;
  assignment.private_directories.push_back(temporary_path + "/");
  own_private_directories_ = Observer::GetInstance().SetPrivateDirectories(assignment.private_directories);
  Observer::GetInstance().BeginFence(assignment.execution);
  options.begin_observation(assignment.unit_id);
  pid_ = ForkWithBlockedSignals();
  if (pid_ == 0) RunNodeServer(sockets.child_end.get(), first_node_.get(), options);
  socket_ = std::move(sockets.parent_end);
  if (pid_ > 0) return;
  const int fork_error = errno;
  rmdir(temporary_path.c_str());
  WaitForEnd();
  errno = fork_error;
  ThrowSystemError("cannot create the process for a member's further node");
}

void NodeServer::AnswerQueries() {
  FileDescriptor connection;
  while (true) {
    pollfd events[] = {{socket_.get(), POLLIN},
                       {connection ? connection.get() : query_listener_.get(), POLLIN}};
    if (poll(events, std::size(events), -1) <= 0) continue;
    if (events[0].revents != 0) break;
    if (!connection) {
      connection = AcceptSocket(query_listener_.get());
      if (connection && !AuthenticateNode(connection.get(), token_, silence_timeout_ / 2)) connection = {};
    } else if (std::optional<Bytes> query = ReceiveMessage(connection.get())) {
      SendMessage(connection.get(), Serialize(AnswerNodeQuery(Deserialize<NodeQuery>(std::move(*query)))));
    } else {
      connection = {};
    }
  }
  query_listener_ = {};
}

AttemptReport NodeServer::WaitForEnd() {
  if (pid_ > 0) AnswerQueries();
  // The status cannot tell, since a program may reap this process's children.
  NodeSignal signal{};
  while (pid_ > 0 && read(socket_.get(), &signal, 1) < 0 && errno == EINTR) continue;
  while (pid_ > 0 && waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) continue;
  AttemptReport report = Observer::GetInstance().TakeReport();
  Observer::GetInstance().SetPrivateDirectories(own_private_directories_);
  Observer& observer = Observer::GetInstance();
  std::optional<Bytes> message;
  if (signal == NodeSignal::kEnded) {
    const uint32_t epoch = observer.UpdateFence(0).epoch;
    SendNodeSignal(
        first_node_.get(), signal,
        Serialize(NodeReport{report, epoch, observer.GetOutsideSignal(), WasTerminatedFromOutside()}));
    // The first node may wait for each other one as long as for a silent one.
    SetReceiveTimeout(first_node_.get(), 2 * silence_timeout_);
    if (epoch != 0) message = ReceiveMessage(first_node_.get());
  }
  const auto ending = message ? Deserialize<NodeFenceEnding>(Bytes(*message)) : NodeFenceEnding();
  observer.UpdateFence(ending.epoch);
  const std::optional<uint32_t> result_epoch = observer.EndFence(ending.ending);
  if (message) SendMessage(first_node_.get(), Serialize(result_epoch));
  first_node_ = {};
  return report;
}

}  // namespace metacomm
