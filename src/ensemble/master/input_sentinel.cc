#include "ensemble/master/input_sentinel.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <thread>

#include "base/error.h"
#include "base/text.h"

namespace metacomm {
namespace {

// The paths of the agent's descriptors for the input and the progress, separated by a colon.
constexpr const char* kInputSentinelVariable = "METACOMM_INPUT_SENTINEL";

int CountUnreadBytes(int pipe) {
  int count = 0;
  return ioctl(pipe, FIONREAD, &count) == 0 ? count : 0;
}

bool WasSentinelRead(int input, int progress) {
  while (CountUnreadBytes(progress) == 1) std::this_thread::yield();
  return CountUnreadBytes(progress) == 2 && CountUnreadBytes(input) == 0;
}

std::vector<FileDescriptor> OpenSentinelPipes() {
  std::vector<FileDescriptor> pipes;
  const std::string paths = GetEnvironmentVariable(kInputSentinelVariable);
  for (const std::string_view path : SplitText(paths, ':')) {
    FileDescriptor pipe(open(std::string(path).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    if (pipe) pipes.push_back(std::move(pipe));
  }
  return pipes;
}

}  // namespace

void InputSentinel::Write(int output) const {
  for (const int pipe : {progress_.write_end.get(), output, progress_.write_end.get()}) {
    [[maybe_unused]] const ssize_t size = write(pipe, "\n", 1);  // It fails only if the master has exited.
  }
}

bool InputSentinel::WasRead() const { return WasSentinelRead(input_, progress_.read_end.get()); }

std::string InputSentinel::FormatVariable() const {
  return fmt::format("{0}=/proc/{1}/fd/{2}:/proc/{1}/fd/{3}", kInputSentinelVariable, getpid(), input_,
                     progress_.read_end.get());
}

void ExitIfInputSentinelWasRead() {
  static const std::vector<FileDescriptor> pipes = OpenSentinelPipes();
  if (pipes.size() == 2 && WasSentinelRead(pipes[0].get(), pipes[1].get())) _exit(2);
}

}  // namespace metacomm
