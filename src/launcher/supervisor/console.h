// The user's terminal during `metacomm run`: the program's output and input, and the progress line.
#pragma once

#include <array>

#include "base/clock.h"
#include "launcher/config/host.h"

namespace metacomm {

struct JobStatus;

enum class ConsoleLevel : uint8_t { kSilent, kOutput, kProgress };

class Console {
 public:
  Console(Path output_directory, ConsoleLevel level);

  // Copies new output from the job's log files, and refreshes the progress when it is due.
  void UpdateOutput();
  // Copies the remaining output, and removes the progress line.
  void FinishOutput();
  void PrintMessage(const std::string& raw_message);
  // The errno of the first failed write to standard output, or 0.
  int output_error() const { return output_error_; }

 private:
  // Returns whether there was any.
  bool CopyOutput();
  void ShowProgress();
  void ShowTakeover(const JobStatus& status, TimePoint now);
  void ClearProgress();

  Path output_directory_;
  std::array<FileDescriptor, 2> files_;  // Standard output, then standard error.
  ConsoleLevel level_;
  bool is_terminal_;
  int output_error_ = 0;
  TimePoint takeover_time_ = GetMonotonicTime();  // When takeover was last available, or the job not running.
  std::optional<bool> shown_availability_;
  bool is_progress_visible_ = false;
  bool is_line_open_ = false;  // The program's last line on standard error or the terminal lacks a newline.
  std::string error_tail_;     // What was last copied to standard error, unless a message has followed.
  TimePoint start_time_ = GetMonotonicTime();
  TimePoint next_progress_time_;
};

}  // namespace metacomm
