#include "table/member/process/command_runner.h"

#include <poll.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "ensemble/observer/observer.h"
#include "liveness/running_clock.h"
#include "table/member/process/output_capture.h"

namespace metacomm {
namespace {

using Kind = CommandOutcome::Kind;
using Captures = std::array<OutputCapture, 2>;

constexpr Duration kMaxPollDuration = 200ms;

// Returns kExited when the reaper has a report, and otherwise the reason for which the command must be
// killed.
Kind WaitForReport(const Command& command, const ReaperProcess& reaper, Captures& captures) {
  // Time during which a batch system has suspended the worker does not count.
  RunningClock clock(2 * kMaxPollDuration, GetMonotonicTime());
  TimePoint now = clock.GetTime();
  const TimePoint deadline = command.timeout > 0s ? now + command.timeout : TimePoint::max();
  TimePoint monitor_time = now + command.get_monitor_interval();
  while (true) {
    pollfd events[] = {{reaper.output_pipes()[0].get(), POLLIN},
                       {reaper.output_pipes()[1].get(), POLLIN},
                       {reaper.report_descriptor(), POLLIN}};
    const Duration wait_time = std::min({deadline, monitor_time, now + kMaxPollDuration}) - now;
    poll(events, std::size(events), std::chrono::ceil<std::chrono::milliseconds>(wait_time).count());
    if (events[2].revents != 0) return Kind::kExited;
    for (size_t index = 0; index < captures.size(); ++index) {
      if (events[index].revents != 0) captures[index].ReadAvailable(events[index].fd);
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

// The pipes serve the next command too, so they must be left empty.
void DiscardOutput(const ReaperProcess& reaper) {
  for (const FileDescriptor& pipe : reaper.output_pipes()) OutputCapture().ReadAvailable(pipe.get());
}

}  // namespace

CommandOutcome CommandRunner::ExecuteCommand(const Command& command) {
  if (!reaper_) reaper_.emplace(clean_up_);
  Captures captures = {OutputCapture(command.overflow_path, command.output_size_limit), OutputCapture()};
  reaper_->StartCommand(command.process);
  Kind kind = Kind::kExited;
  std::optional<ExitReport> report;
  bool has_ended = false;
  try {
    kind = WaitForReport(command, *reaper_, captures);
    if (kind != Kind::kExited) reaper_->KillCommand();
    report = reaper_->ReadReport();
    has_ended = true;
    for (size_t index = 0; index < captures.size(); ++index)
      captures[index].ReadAvailable(reaper_->output_pipes()[index].get());
  } catch (const std::exception&) {
    if (!has_ended) {
      reaper_->KillCommand();
      report = reaper_->ReadReport();
    }
    DiscardOutput(*reaper_);
    if (!report) reaper_.reset();
    throw;
  }
  if (captures[0].IsTooLarge()) {
    kind = Kind::kOutputTooLarge;
    DiscardOutput(*reaper_);
  }
  if (!report) {
    reaper_.reset();
    report = {.wait_status = SIGKILL};
  }
  if (kind == Kind::kTimedOut && !report->was_killed) kind = Kind::kExited;
  if (report->error_number != 0) return {Kind::kNotStarted, report->error_number};
  const int status = report->wait_status;
  return {.kind = kind == Kind::kExited && !WIFEXITED(status) ? Kind::kSignaled : kind,
          .code = WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status),
          .outside_signal = report->outside_signal != 0 ? report->outside_signal
                                                        : Observer::GetInstance().GetOutsideSignal(),
          .unfinished_paths = std::move(report->unfinished_paths),
          .peak_memory_size = report->peak_memory_size,
          .standard_output = captures[0].TakeContents(),
          .standard_error = captures[1].TakeContents()};
}

}  // namespace metacomm
