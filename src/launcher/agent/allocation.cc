#include "launcher/agent/allocation.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <csignal>
#include <sstream>

#include "launcher/agent/restart_policy.h"

namespace metacomm {
namespace {

// A line is "<marker> <task index> <type, or -1 if the message continues> x<bytes in hexadecimal>".
constexpr std::string_view kLineMarker = "metacomm-task-1";
// Slurm forwards output in pieces of at most 1024 bytes.
constexpr size_t kBytesPerLine = 480;

}  // namespace

std::string FormatTaskMessage(uint32_t task_index, AgentMessageType type, ByteView body) {
  std::string lines;
  do {
    const ByteView part = body.first(std::min(body.size(), kBytesPerLine));
    body = body.subspan(part.size());
    lines += fmt::format("{} {} {} x{:02x}\n", kLineMarker, task_index,
                         body.empty() ? static_cast<int>(type) : -1, fmt::join(part, ""));
  } while (!body.empty());
  return lines;
}

void TaskMessageParser::Parse(std::string_view text, const Handler& handle_message) {
  partial_line_ += text;
  const size_t size = partial_line_.rfind('\n') + 1;
  std::istringstream lines(partial_line_.substr(0, size));
  partial_line_.erase(0, size);
  for (std::string line; std::getline(lines, line);) {
    const size_t marker = line.find(kLineMarker);  // It follows a label if srun has --label.
    if (marker == std::string::npos) continue;
    std::istringstream fields(line.substr(marker + kLineMarker.size()));
    uint32_t task_index = 0;
    int type = 0;
    std::string digits;
    if (!(fields >> task_index >> type >> digits)) continue;
    Bytes& message = partial_messages_[task_index];
    for (size_t offset = 1; offset + 2 <= digits.size(); offset += 2) {
      std::from_chars(&digits[offset], &digits[offset] + 2, message.emplace_back(), 16);
    }
    if (type < 0) continue;
    try {
      handle_message(static_cast<AgentMessageType>(type), std::exchange(message, {}));
    } catch (const Error& error) {
      LogMessage(fmt::format("skipped a message of task {}: {}", task_index, error.what()));
    }
  }
}

FileDescriptor Allocation::PrepareStart(const Directive& directive) {
  Pipe pipe;
  input_ = std::move(pipe.write_end);
  SetNonBlocking(input_.get());
  SendDirective(directive);
  return std::move(pipe.read_end);
}

void Allocation::HandleOutput(std::string_view text) {
  parser_.Parse(text, [this](AgentMessageType type, const SharedBytes& body) {
    has_started_ = true;
    if (type == AgentMessageType::kState) return UpdateState(Deserialize<ProcessState>(body));
    if (type == AgentMessageType::kTaskReport) return HandleTaskReport(Deserialize<TaskReport>(body));
    const auto output = Deserialize<ProcessOutput>(body);
    callbacks_.on_output(output.stream, output.text);
  });
}

void Allocation::HandleTaskReport(const TaskReport& report) {
  job_id_ = report.job_id;
  busy_tasks_.erase(report.task_index);
  if (report.is_busy) busy_tasks_[report.task_index] = GetMonotonicTime() + 3 * kBusyReportInterval;
  has_been_busy_ |= report.is_busy;
  if (report.remaining_time) deadline_ = GetMonotonicTime() + *report.remaining_time;
  if (report.is_stopped) SendHeartbeat();
}

void Allocation::SendDirective(const Directive& directive) {
  Directive task_directive = directive_ = directive;
  if (is_releasing_) task_directive.stop_stage = std::max(directive.stop_stage, StopStage::kDraining);
  // A full pipe drops the whole line, which a heartbeat repeats.
  const std::string line = FormatTaskMessage(0, AgentMessageType::kDirective, Serialize(task_directive));
  std::ignore = write(input_.get(), line.data(), line.size());
}

void Allocation::SendHeartbeat() {
  if (has_started_) SendDirective(directive_);
}

void Allocation::BeginRelease() {
  is_releasing_ = true;
  SendHeartbeat();
}

void Allocation::UpdateState(ProcessState state) {
  has_released_worker_ |= std::exchange(state.is_released, false);
  worker_hosts_[state.index] = state.host;
  ProcessState& stored = states_[state.index];
  // The successor has started this rank.
  if (is_releasing_ && stored.incarnation != incarnations_[state.index]) return;
  incarnations_[state.index] = state.incarnation;
  state.has_run |= stored.has_run;
  // A task whose time is up ends its workers, but the next allocation restarts them.
  state.has_ended &= DecideRestart(state, directive_) == RestartDecision::kEnd;
  stored = std::move(state);
  callbacks_.on_state(stored);
}

void Allocation::HandleExit() {
  input_ = {};
  for (auto [rank, state] : states_) {
    if (state.pid == 0 || state.incarnation != incarnations_[rank]) continue;
    state.pid = 0;
    state.has_ended = true;
    state.exit = {.signal = SIGKILL};
    state.failure = "was lost with its allocation";
    UpdateState(std::move(state));
  }
}

bool Allocation::IsBusy(TimePoint now) const {
  return std::ranges::any_of(busy_tasks_, [&](const auto& entry) { return now < entry.second; });
}

bool Allocation::HasFinished() const {
  return std::ranges::any_of(states_, [](const auto& entry) { return entry.second.has_ended; });
}

}  // namespace metacomm
