#include "table/member/process/command_runner.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "base/system/descriptor_pairs.h"
#include "base/system/executable.h"
#include "base/system/message_socket.h"
#include "base/system/orphan_processes.h"
#include "ensemble/observer/observer.h"
#include "liveness/running_clock.h"
#include "table/member/staging/checked_file.h"

namespace metacomm {
namespace {

using Kind = CommandOutcome::Kind;

constexpr Duration kMaxPollDuration = 200ms;
// Most of the time for which descendants may outlive the command.
constexpr Duration kMinQuietTime = 1500ms;
constexpr size_t kMaxBufferedSize = 4 << 20, kTailSize = 64 << 10;

// The standard output or standard error of one command, in bounded memory.
struct OutputCapture {
  // Reads what the pipe holds, but a bounded amount, because a writer may never pause. Throws kSystem.
  void ReadAvailable() {
    std::array<uint8_t, 64 << 10> block;
    for (int count = 0; count < 32 && !IsTooLarge(); ++count) {
      const ssize_t size = read(pipe, block.data(), block.size());
      if (size <= 0) return;
      total_size += size;
      read_time = GetMonotonicTime();
      buffer.insert(buffer.end(), block.begin(), block.begin() + size);
      if (overflow_file) {
        WriteChecked(overflow_file, ByteView(block).first(size), overflow_path);
      } else if (size_limit > 0 && total_size > kMaxBufferedSize) {
        overflow_file = CreateNewFile(overflow_path, 0600);
        WriteChecked(overflow_file, buffer, overflow_path);
      }
      if ((size_limit == 0 || overflow_file) && buffer.size() > 2 * kTailSize)
        buffer.erase(buffer.begin(), buffer.end() - kTailSize);
      if (std::cmp_less(size, block.size())) return;
    }
  }
  bool IsTooLarge() const { return size_limit > 0 && total_size > size_limit; }
  // Returns only the tail if IsTooLarge.
  SharedBytes TakeContents() {
    if (!overflow_file || IsTooLarge()) return std::move(buffer);
    CloseChecked(std::move(overflow_file), overflow_path);
    return MapFile(overflow_path);
  }

  int pipe = -1;            // Non-blocking.
  uint64_t size_limit = 0;  // See Command for this and the next.
  std::string overflow_path;
  uint64_t total_size = 0;
  TimePoint read_time;
  Bytes buffer;  // Everything, or the tail if overflow_file is open.
  FileDescriptor overflow_file;
};
using Captures = std::array<OutputCapture, 2>;

// Returns kExited when the reaper's `socket` has a report, and otherwise why the command must be killed.
Kind WaitForReport(const Command& command, int socket, Captures& captures) {
  // Time during which a batch system has suspended the worker does not count.
  RunningClock clock(2 * kMaxPollDuration, GetMonotonicTime());
  TimePoint now = clock.GetTime();
  const TimePoint deadline = command.timeout > 0s ? now + command.timeout : TimePoint::max();
  TimePoint monitor_time = now + command.get_monitor_interval();
  while (true) {
    pollfd events[] = {{captures[0].pipe, POLLIN}, {captures[1].pipe, POLLIN}, {socket, POLLIN}};
    const Duration wait_time = std::min({deadline, monitor_time, now + kMaxPollDuration}) - now;
    poll(events, std::size(events), std::chrono::ceil<std::chrono::milliseconds>(wait_time).count());
    if (events[2].revents != 0) return Kind::kExited;
    for (size_t index = 0; index < captures.size(); ++index) {
      if (events[index].revents != 0) captures[index].ReadAvailable();
    }
    if (captures[0].IsTooLarge()) return Kind::kOutputTooLarge;
    clock.Update(GetMonotonicTime());
    now = clock.GetTime();
    if (now >= deadline) return Kind::kTimedOut;
    if (now < monitor_time) continue;
    if (command.should_abort()) return Kind::kAborted;
    monitor_time = now + command.get_monitor_interval();
  }
}

}  // namespace

void CommandRunner::StartReaper() {
  if (socket_) return;
  SocketPair sockets;
  std::array<Pipe, 2> pipes;
  AdoptOrphans();
  reaper_id_ = ForkWithBlockedSignals();
  if (reaper_id_ == 0)
    RunReaper({pipes[0].write_end.get(), pipes[1].write_end.get(), sockets.child_end.get()}, clean_up_);
  if (reaper_id_ < 0) ThrowSystemError("create the reaper process");
  socket_ = std::move(sockets.parent_end);
  for (size_t index = 0; index < pipes.size(); ++index) {
    output_pipes_[index] = std::move(pipes[index].read_end);
    fcntl(output_pipes_[index].get(), F_SETFL, O_NONBLOCK);
  }
}

CommandRunner::~CommandRunner() {
  if (!std::exchange(socket_, {})) return;
  while (waitpid(reaper_id_, nullptr, 0) < 0 && errno == EINTR) continue;
}

ExitReport CommandRunner::EndCommand(bool should_kill) {
  if (should_kill) SendMessage(socket_.get(), {});
  if (std::optional<Bytes> message = ReceiveMessage(socket_.get()))
    return Deserialize<ExitReport>(std::move(*message));
  // The reaper was killed, so the descendants are now those of this process.
  KillChildren();
  socket_ = {};
  return {.wait_status = SIGKILL, .has_killed_descendants = true};
}

CommandOutcome CommandRunner::ExecuteCommand(const Command& command) {
  StartReaper();
  // The pipes may have what was not read of the previous command's output.
  if (std::exchange(has_unread_output_, true)) {
    for (const FileDescriptor& pipe : output_pipes_) OutputCapture{pipe.get()}.ReadAvailable();
  }
  Captures captures = {
      {{output_pipes_[0].get(), command.output_size_limit, command.overflow_path}, {output_pipes_[1].get()}}};
  SendMessage(socket_.get(), Serialize(command.process));
  Kind kind = Kind::kExited;
  read_standard_error_ = [&] {
    captures[1].ReadAvailable();
    return AsText(captures[1].buffer);
  };
  try {
    kind = WaitForReport(command, socket_.get(), captures);
  } catch (const std::exception&) {
    read_standard_error_ = nullptr;
    EndCommand(true);
    throw;
  }
  read_standard_error_ = nullptr;
  ExitReport report = EndCommand(kind != Kind::kExited);
  for (OutputCapture& capture : captures) capture.ReadAvailable();
  has_unread_output_ = captures[0].IsTooLarge();
  if (has_unread_output_) kind = Kind::kOutputTooLarge;
  if (kind == Kind::kTimedOut && !report.was_killed) kind = Kind::kExited;
  if (report.error_number != 0) return {Kind::kNotStarted, report.error_number};
  const int status = report.wait_status;
  return {.kind = kind == Kind::kExited && !WIFEXITED(status) ? Kind::kSignaled : kind,
          .code = WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status),
          .outside_signal =
              report.outside_signal != 0 ? report.outside_signal : Observer::GetInstance().GetOutsideSignal(),
          .has_killed_descendants = report.has_killed_descendants,
          .unfinished_paths = std::move(report.unfinished_paths),
          .is_standard_output_unfinished = report.has_killed_descendants && command.output_size_limit > 0 &&
                                           GetMonotonicTime() - captures[0].read_time < kMinQuietTime,
          .peak_memory_size = report.peak_memory_size,
          .standard_output = captures[0].TakeContents(),
          .standard_error = captures[1].TakeContents()};
}

}  // namespace metacomm
