#include "ensemble/worker/member_processes.h"

#include <csignal>
#include <thread>

#include "base/clock.h"
#include "base/system/process_status.h"

namespace metacomm {
namespace {

// A process may be in uninterruptible sleep.
constexpr Duration kMemberExitTimeout = 3s;

}  // namespace

void KillMemberProcesses() {
  const TimePoint deadline = GetMonotonicTime() + kMemberExitTimeout;
  std::set<pid_t> signaled_pids;
  for (bool has_process = true; has_process && GetMonotonicTime() < deadline;) {
    has_process = false;
    for (const pid_t pid : ListDescendants()) {
      const std::string name = ReadProcessName(pid);
      if (name.starts_with("metacomm-") && name != "metacomm-rsh") continue;
      has_process = true;
      // The tasks of a Slurm step outlive an srun that gets SIGKILL.
      if (signaled_pids.insert(pid).second) kill(pid, name == "srun" ? SIGTERM : SIGKILL);
    }
    if (has_process) std::this_thread::sleep_for(2ms);
  }
}

}  // namespace metacomm
