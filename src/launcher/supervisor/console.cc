#include "launcher/supervisor/console.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "base/error.h"
#include "base/text.h"
#include "launcher/config/job_files.h"
#include "launcher/supervisor/status_reader.h"
#include "status/status_text.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// Such a job has no other host that could take over.
bool RunsOnOneHost(const Path& output_directory) {
  return std::ranges::all_of(
      ReadJobDescription(FindJobDirectory(output_directory)).sites, [](const SiteDescription& site) {
        return site.gateways.empty() || site.gateways.front().site_address.host == "127.0.0.1";
      });
}

}  // namespace

Console::Console(Path output_directory, ConsoleLevel level)
    : output_directory_(std::move(output_directory)),
      files_{OpenFile(output_directory_ / kStandardOutputFile, O_RDONLY | O_CREAT),
             OpenFile(output_directory_ / kStandardErrorFile, O_RDONLY | O_CREAT)},
      level_(level),
      is_terminal_(isatty(STDERR_FILENO) != 0),
      next_progress_time_(start_time_ + (is_terminal_ ? 250ms : 1s)) {}

void Console::UpdateOutput() {
  const TimePoint deadline = GetMonotonicTime() + 100ms;
  while (CopyOutput() && GetMonotonicTime() < deadline) continue;
  if (level_ == ConsoleLevel::kProgress && !is_line_open_ && GetMonotonicTime() >= next_progress_time_)
    ShowProgress();
}

void Console::FinishOutput() {
  while (CopyOutput()) continue;
  ClearProgress();
}

void Console::PrintMessage(const std::string& raw_message) {
  const std::string message = EscapeTerminalText(raw_message);
  // A master prints its refusal itself.
  if (level_ == ConsoleLevel::kSilent || std::exchange(error_tail_, {}).ends_with(": " + message + "\n"))
    return;
  ClearProgress();
  WriteAll(STDERR_FILENO,
           (std::exchange(is_line_open_, false) ? "\nmetacomm: " : "metacomm: ") + message + "\n");
}

bool Console::CopyOutput() {
  if (level_ == ConsoleLevel::kSilent) return false;
  bool has_copied = false;
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    char buffer[65536];
    const ssize_t size = read(files_[stream - STDOUT_FILENO].get(), buffer, sizeof buffer);
    if (size <= 0) continue;
    ClearProgress();
    if (!WriteAll(stream, {buffer, static_cast<size_t>(size)}) && stream == STDOUT_FILENO &&
        output_error_ == 0)
      output_error_ = errno;
    if (stream == STDERR_FILENO || isatty(stream) != 0) is_line_open_ = buffer[size - 1] != '\n';
    if (stream == STDERR_FILENO) error_tail_.assign(buffer, size);
    has_copied = true;
  }
  return has_copied;
}

void Console::ShowProgress() {
  // In a log file, lines become rarer as the run goes on.
  const TimePoint now = GetMonotonicTime();
  next_progress_time_ =
      now + (is_terminal_ ? 250ms : std::clamp<Duration>((now - start_time_) / 10, 2s, 60s));
  if (access(ResolvePinnedPath(output_directory_ / kJobDirectory / kJobFile).c_str(), R_OK) != 0) return;
  const JobStatus status = ReadJobStatus(output_directory_);
  if (status.mode != JobMode::kEnsemble) return;
  ShowTakeover(status, now);
  const std::string line = EscapeTerminalText(FormatProgress(status));
  if (!is_terminal_) return PrintMessage(line);
  winsize window{};
  ioctl(STDERR_FILENO, TIOCGWINSZ, &window);
  WriteAll(STDERR_FILENO, fmt::format("\r{:.{}}\x1b[K", line, window.ws_col > 1 ? window.ws_col - 1 : 79));
  is_progress_visible_ = true;
}

void Console::ShowTakeover(const JobStatus& status, TimePoint now) {
  // The replicas need a moment to become current, at the start and after each restart of the master.
  constexpr Duration kSettlingTime = 10s;
  if (status.takeover.is_available || status.state != JobState::kRunning) takeover_time_ = now;
  const bool is_settled = status.takeover.is_available || now - takeover_time_ >= kSettlingTime;
  if (is_settled &&
      std::exchange(shown_availability_, status.takeover.is_available) != status.takeover.is_available &&
      (status.takeover.is_available || !RunsOnOneHost(output_directory_)))
    PrintMessage(FormatTakeover(status.takeover));
}

void Console::ClearProgress() {
  if (std::exchange(is_progress_visible_, false)) WriteAll(STDERR_FILENO, "\r\x1b[K");
}

}  // namespace metacomm
