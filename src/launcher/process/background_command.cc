#include "launcher/process/background_command.h"

#include <csignal>

namespace metacomm {

void BackgroundCommand::StartCommand(const CommandLine& command, Duration timeout, Handler on_exit,
                                     std::string_view input) {
  on_exit_ = std::move(on_exit);
  try {
    output_ = CreateMemoryFile("");
    errors_ = CreateMemoryFile("");
    const FileDescriptor input_file = CreateMemoryFile(input);
    pid_ = SpawnProcess(
        {.command = command, .input = input_file.get(), .output = output_.get(), .error = errors_.get()});
    timer_ = loop_.StartTimer(timeout, [this] { kill(-pid_, SIGKILL); });
  } catch (const Error& error) {
    const Result result{.exit = {.status = kCommandNotFoundStatus}, .errors = error.what()};
    timer_ = loop_.StartTimer(0s, [this, result] { std::exchange(on_exit_, {})(result); });
  }
}

void BackgroundCommand::HandleChildExit(pid_t pid, ExitCode exit) {
  if (pid != pid_) return;
  pid_ = 0;
  loop_.CancelTimer(timer_);
  std::exchange(on_exit_, {})({exit, ReadMemoryFile(output_), ReadMemoryFile(errors_)});
}

}  // namespace metacomm
