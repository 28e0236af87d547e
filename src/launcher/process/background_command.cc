#include "launcher/process/background_command.h"

#include <csignal>

namespace metacomm {

void BackgroundCommand::StartCommand(const CommandLine& command, Duration timeout, Handler on_exit) {
  on_exit_ = std::move(on_exit);
  try {
    output_ = CreateMemoryFile("");
    pid_ = SpawnProcess({.command = command, .output = output_.get()});
    timer_ = loop_.StartTimer(timeout, [this] { kill(-pid_, SIGKILL); });
  } catch (const Error&) {
    timer_ = loop_.StartTimer(0s, [this] { std::exchange(on_exit_, {})(""); });
  }
}

void BackgroundCommand::HandleChildExit(pid_t pid) {
  if (pid != pid_) return;
  pid_ = 0;
  loop_.CancelTimer(timer_);
  std::exchange(on_exit_, {})(ReadMemoryFile(output_));
}

}  // namespace metacomm
