#include "launcher/process/remaining_processes.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <map>
#include <utility>

#include "base/system/orphan_processes.h"
#include "base/system/process_status.h"

namespace metacomm {
namespace {

bool HaveCommonPipe(const std::set<PipeId>& left, const std::set<PipeId>& right) {
  return std::ranges::any_of(left, [&](PipeId pipe) { return right.contains(pipe); });
}

struct LeftProcess {
  pid_t parent_id = 0;
  ProcessPipes pipes;
};

std::map<pid_t, LeftProcess> ListLeftProcesses(const std::function<bool(pid_t)>& is_supervised) {
  constexpr size_t kParentFieldNumber = 4;
  std::map<pid_t, LeftProcess> processes;
  for (const pid_t child : ListChildren()) {
    if (is_supervised(child)) continue;
    std::vector<pid_t> pids = ListDescendants(child);
    pids.push_back(child);
    for (const pid_t pid : pids) {
      if (ProcessFile(pid, "status").HasState('Z')) continue;
      LeftProcess& process = processes[pid];
      process = {static_cast<pid_t>(ReadStatField(pid, kParentFieldNumber)), ListPipes(pid)};
      // The holder of both ends never reads the end of the data. Such a pipe is a lock or a job server.
      std::erase_if(process.pipes.read_ends,
                    [&](PipeId pipe) { return process.pipes.write_ends.contains(pipe); });
    }
  }
  return processes;
}

}  // namespace

bool RemainingProcesses::UpdateProcesses(const std::function<bool(pid_t)>& is_supervised, TimePoint now,
                                         std::set<std::string>& killed_commands) {
  const std::map<pid_t, LeftProcess> processes = ListLeftProcesses(is_supervised);
  // A process that was missed while it got a new parent is found by its pipes in the next call.
  std::erase_if(filters_, [](pid_t pid) { return kill(pid, 0) != 0; });
  std::set<PipeId> filter_inputs;
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    for (const auto& [pid, process] : processes) {
      const bool is_reader = HaveCommonPipe(process.pipes.read_ends, output_pipes_);
      if (!is_reader && !filters_.contains(pid) && !filters_.contains(process.parent_id)) continue;
      has_grown |= filters_.insert(pid).second;
      for (const PipeId pipe : process.pipes.write_ends) has_grown |= output_pipes_.insert(pipe).second;
      filter_inputs.insert(process.pipes.read_ends.begin(), process.pipes.read_ends.end());
    }
  }
  if (!filters_.empty()) filter_time_ = now;
  for (const auto& [pid, process] : processes) {
    const bool is_overdue = HaveCommonPipe(process.pipes.write_ends, filter_inputs)
                                ? now >= exit_time_ + kTimeout
                                : now >= filter_time_ + kTimeout && getpgid(pid) == group_id_;
    if (!is_overdue || filters_.contains(pid)) continue;
    std::string command;
    std::getline(std::ifstream(fmt::format("/proc/{}/comm", pid)), command);
    if (kill(pid, SIGKILL) == 0) killed_commands.insert(command);
  }
  return !filters_.empty() || (now < filter_time_ + kTimeout && kill(-group_id_, 0) == 0);
}

}  // namespace metacomm
