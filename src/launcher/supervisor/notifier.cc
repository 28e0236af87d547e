#include "launcher/supervisor/notifier.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "launcher/config/host.h"

namespace metacomm {
namespace {

constexpr Duration kCommandTimeout = 60s;

void ReportFailure(const JobEvent& event, const std::string& cause) {
  WriteAll(STDERR_FILENO,
           fmt::format("metacomm: the notify command for event {} failed: {}\n", event.event, cause));
}

}  // namespace

void Notifier::AddEvent(JobEvent event) {
  if (command_.empty()) return;
  event.time = GetUnixTime();
  event.output_directory = output_directory_;
  events_.push_back(std::move(event));
}

void Notifier::DeliverEvents() {
  if (pid_ && GetMonotonicTime() > deadline_) kill(-*pid_, SIGKILL);
  while (!pid_ && !events_.empty()) {
    try {
      const FileDescriptor input = CreateMemoryFile(FormatJson(events_.front()));
      pid_ = SpawnProcess({.command = command_, .input = input.get(), .error = STDERR_FILENO});
      deadline_ = GetMonotonicTime() + kCommandTimeout;
    } catch (const Error& error) {
      ReportFailure(events_.front(), error.what());
      events_.pop_front();
    }
  }
}

void Notifier::HandleChildExit(pid_t pid, ExitCode exit) {
  if (pid != pid_) return;
  if (!exit.IsSuccess()) {
    ReportFailure(events_.front(),
                  command_.front() + " " +
                      (GetMonotonicTime() > deadline_ ? "exceeded its timeout of 60 s" : exit.Describe()));
  }
  events_.pop_front();
  pid_.reset();
}

void Notifier::WaitForCommands() {
  for (DeliverEvents(); pid_; DeliverEvents()) {
    int status = 0;
    if (waitpid(*pid_, &status, WNOHANG) != 0) {
      HandleChildExit(*pid_, DecodeWaitStatus(status));
    } else {
      std::this_thread::sleep_for(5ms);
    }
  }
}

}  // namespace metacomm
