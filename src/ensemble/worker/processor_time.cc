#include "ensemble/worker/processor_time.h"

#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>
#include <vector>

namespace metacomm {
namespace {

Duration ReadClock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

Duration MeasureProcessTreeTime() {
  const int64_t own_pid = getpid();
  std::multimap<int64_t, int64_t> children;
  std::map<int64_t, int64_t> tick_counts;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    const int64_t pid = std::strtoll(entry->path().filename().c_str(), nullptr, 10);
    std::string line, state;
    if (pid == 0 || !std::getline(std::ifstream(entry->path() / "stat"), line)) continue;
    std::istringstream fields(line.substr(line.rfind(')') + 1));
    fields >> state;
    // In proc(5), field 4 is ppid, and 14 to 17 are utime, stime, cutime and cstime.
    for (int64_t index = 4, value = 0; index <= 17 && fields >> value; ++index) {
      if (index == 4) children.emplace(value, pid);
      if (index >= (pid == own_pid ? 16 : 14)) tick_counts[pid] += value;
    }
  }
  int64_t tick_count = 0;
  for (std::vector<int64_t> pids = {own_pid}; !pids.empty();) {
    const int64_t pid = pids.back();
    pids.pop_back();
    tick_count += tick_counts[pid];
    while (const auto child = children.extract(pid)) pids.push_back(child.mapped());
  }
  // Among thousands of processes, this scan alone would exceed what an idle unit may use.
  return ReadClock(CLOCK_PROCESS_CPUTIME_ID) - ReadClock(CLOCK_THREAD_CPUTIME_ID) +
         FromSeconds(static_cast<double>(tick_count) / static_cast<double>(sysconf(_SC_CLK_TCK)));
}

}  // namespace metacomm
