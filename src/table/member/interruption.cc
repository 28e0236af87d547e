#include "table/member/interruption.h"

#include <fmt/format.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "base/text.h"
#include "ensemble/observer/observer.h"
#include "ensemble/observer/tracer.h"

namespace metacomm {
namespace {

uint64_t ReadMemoryKillCount() {
  std::ifstream counters("/proc/vmstat");
  std::string name;
  for (uint64_t count = 0; counters >> name >> count;) {
    if (name == "oom_kill") return count;
  }
  return 0;
}

}  // namespace

int GetEndingSignal(const CommandOutcome& outcome) {
  if (outcome.kind == CommandOutcome::Kind::kSignaled) return outcome.code;
  return outcome.kind == CommandOutcome::Kind::kExited ? outcome.code - 128 : 0;
}

// Reading the counter takes as long as a tenth of a short member.
void MemoryKillCounter::BeginAttempt() {
  const TimePoint now = GetMonotonicTime();
  if (read_time_ && now - *read_time_ < 1s) return;
  read_time_ = now;
  initial_count_ = ReadMemoryKillCount();
}

bool MemoryKillCounter::HasKilledProcess() const { return ReadMemoryKillCount() > initial_count_; }

bool WasKilled(const CommandOutcome& outcome) {
  return GetEndingSignal(outcome) == SIGKILL || outcome.outside_signal == SIGKILL;
}

std::optional<std::string> FindInterruption(const CommandOutcome& outcome) {
  if (outcome.outside_signal != 0) return DescribeOutsideSignal(outcome.outside_signal);
  if (const int number = GetEndingSignal(outcome); IsTerminationSignal(number)) {
    if (number == outcome.code) return fmt::format("killed by signal {} ({})", number, strsignal(number));
    return fmt::format("exit status {}, as after signal {} ({})", outcome.code, number, strsignal(number));
  }
  // srun reports a task of its step as in "srun: error: n001: task 0: Killed".
  if (!Observer::GetInstance().is_active() && outcome.kind == CommandOutcome::Kind::kExited) {
    for (const std::string_view line : SplitText(AsText(outcome.standard_error), '\n')) {
      if (line.starts_with("srun: error: ") && (line.ends_with(": Killed") || line.ends_with(": Terminated")))
        return std::string(line);
    }
  }
  return FindFailedWrite(AsText(outcome.standard_error));
}

// The space may be free again by now.
std::optional<std::string> FindFailedWrite(std::string_view errors) {
  for (const std::string_view text : {"No space left on device", "Disk quota exceeded"}) {
    const size_t offset = errors.find(text);
    if (offset == std::string_view::npos) continue;
    const size_t line_offset = errors.rfind('\n', offset) + 1;
    return "a write failed: " + std::string(errors.substr(line_offset, offset + text.size() - line_offset));
  }
  return std::nullopt;
}

ExecutionOutcome DescribeStartFailure(const std::string& executable, int error_number) {
  using Kind = ExecutionOutcome::Kind;
  const std::string message = fmt::format("cannot execute {}: {}", executable, std::strerror(error_number));
  if (error_number == ENOEXEC)
    return {Kind::kHostFault, message + " (another architecture, or a script without #!)"};
  return {error_number == E2BIG ? Kind::kFailure : Kind::kHostFault, message};
}

}  // namespace metacomm
