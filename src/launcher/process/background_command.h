#pragma once

#include "launcher/process/child_process.h"

namespace metacomm {

// Runs one short command at a time, without blocking the loop.
class BackgroundCommand {
 public:
  // Gets the standard output, which is empty if the command could not be started.
  using Handler = std::function<void(const std::string& output)>;

  explicit BackgroundCommand(EventLoop& loop) : loop_(loop) {}
  BackgroundCommand(const BackgroundCommand&) = delete;
  ~BackgroundCommand() { loop_.CancelTimer(timer_); }

  // Requires !is_running(). The command is killed after `timeout`. `on_exit` is called from the loop.
  void StartCommand(const CommandLine& command, Duration timeout, Handler on_exit);
  // Call for each child that exits.
  void HandleChildExit(pid_t pid);
  bool is_running() const { return static_cast<bool>(on_exit_); }

 private:
  EventLoop& loop_;
  EventLoop::TimerId timer_;
  pid_t pid_ = 0;
  FileDescriptor output_;
  Handler on_exit_;
};

}  // namespace metacomm
