#pragma once

#include "launcher/process/child_process.h"

namespace metacomm {

constexpr int kCommandNotFoundStatus = 127;

// Runs one short command at a time, without blocking the loop.
class BackgroundCommand {
 public:
  struct Result {
    ExitCode exit;  // The status is kCommandNotFoundStatus if the command could not be started, and `errors`
                    // then says why.
    std::string output, errors;
  };
  using Handler = std::function<void(const Result&)>;

  explicit BackgroundCommand(EventLoop& loop) : loop_(loop) {}
  BackgroundCommand(const BackgroundCommand&) = delete;
  ~BackgroundCommand() { loop_.CancelTimer(timer_); }

  // Requires !is_running(). The command is killed after `timeout`. `on_exit` is called from the loop.
  void StartCommand(const CommandLine& command, Duration timeout, Handler on_exit,
                    std::string_view input = "");
  // Call for each child that exits.
  void HandleChildExit(pid_t pid, ExitCode exit);
  bool is_running() const { return static_cast<bool>(on_exit_); }

 private:
  EventLoop& loop_;
  EventLoop::TimerId timer_;
  pid_t pid_ = 0;
  FileDescriptor output_, errors_;
  Handler on_exit_;
};

}  // namespace metacomm
