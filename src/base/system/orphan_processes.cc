#include "base/system/orphan_processes.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <iterator>
#include <thread>

#include "base/clock.h"

namespace metacomm {

void AdoptOrphans() { prctl(PR_SET_CHILD_SUBREAPER, 1); }

std::vector<pid_t> ListChildren() {
  std::ifstream children("/proc/self/task/" + std::to_string(getpid()) + "/children");
  return {std::istream_iterator<pid_t>(children), std::istream_iterator<pid_t>()};
}

void WaitForReapers() {
  const TimePoint deadline = GetMonotonicTime() + 5s;
  for (const pid_t child : ListChildren()) {
    std::string name;
    std::getline(std::ifstream("/proc/" + std::to_string(child) + "/comm"), name);
    if (name != kReaperName) continue;
    while (waitpid(child, nullptr, WNOHANG) == 0 && GetMonotonicTime() < deadline)
      std::this_thread::sleep_for(1ms);
  }
}

void KillChildren(bool (*is_spared)(pid_t)) {
  // A process in uninterruptible sleep must not block the caller for ever.
  const TimePoint deadline = GetMonotonicTime() + 5s;
  for (pid_t reaped = 0; (reaped = waitpid(-1, nullptr, WNOHANG)) >= 0 && GetMonotonicTime() < deadline;) {
    if (reaped > 0) continue;
    const std::vector<pid_t> children = ListChildren();
    if (children.empty()) return;
    bool has_others = is_spared == nullptr;
    for (const pid_t child : children)
      has_others |= (is_spared == nullptr || !is_spared(child)) && kill(child, SIGKILL) == 0;
    if (!has_others) return;
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace metacomm
