#include "base/system/executable.h"

#include <unistd.h>

#include <csignal>

#include "base/text.h"

namespace metacomm {

std::optional<std::string> FindExecutable(const std::string& name,
                                          const std::filesystem::path& working_directory) {
  const std::string search_path =
      name.find('/') != std::string::npos ? "" : GetEnvironmentVariable("PATH", "/usr/bin:/bin");
  // An empty entry is the working directory.
  for (const std::string_view directory : SplitText(search_path, ':')) {
    const std::filesystem::path path = working_directory / directory / name;
    if (access(path.c_str(), X_OK) == 0 && std::filesystem::is_regular_file(path)) return path.string();
  }
  return std::nullopt;
}

std::vector<char*> ListStringPointers(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

pid_t ForkWithBlockedSignals() {
  sigset_t all_signals, previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const pid_t pid = fork();
  if (pid != 0) pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return pid;
}

StartedChild StartChild(const std::function<void()>& execute) {
  volatile int exec_error = 0;
  const pid_t pid = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (pid == 0) {
    execute();
    exec_error = errno;
    _exit(127);
  }
  return {pid, pid < 0 ? errno : exec_error};
}

}  // namespace metacomm
