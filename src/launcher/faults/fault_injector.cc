#include "launcher/faults/fault_injector.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <poll.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <list>
#include <random>
#include <set>

#include "base/files/file_system.h"
#include "base/system/termination_signal.h"
#include "launcher/config/host.h"
#include "launcher/emulation/emulated_hosts.h"
#include "launcher/takeover/holder_directory.h"
#include "status/job_status.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr int kPollIntervalMilliseconds = 10;

struct Process {
  std::string role;
  std::string site;
  uint32_t index = 0;
  pid_t pid = 0;
  uint64_t incarnation = 0;
  auto operator<=>(const Process&) const = default;

  // False if `pid` has exited, has been reused, or belongs to another host.
  bool IsRunning() const {
    const std::string expected = fmt::format("METACOMM_INCARNATION={}", incarnation);
    std::ifstream environment(fmt::format("/proc/{}/environ", pid));
    for (std::string variable; std::getline(environment, variable, '\0');) {
      if (variable == expected) return true;
    }
    return false;
  }
};

class FaultInjector {
 public:
  FaultInjector(const FaultSchedule& schedule, const std::string& output_directory)
      : output_directory_(output_directory),
        pending_faults_(schedule.faults.begin(), schedule.faults.end()),
        random_(schedule.seed) {
    if (!std::filesystem::is_directory(output_directory)) {
      throw Error(ErrorCode::kInvalidArgument, output_directory + " is not an output directory");
    }
    std::filesystem::create_directory(output_directory + "/testbed");
    events_.open(output_directory + "/testbed/events.jsonl", std::ios::app);
    if (!events_) ThrowSystemError("cannot write " + output_directory + "/testbed/events.jsonl");
  }

  bool IsFinished() const { return pending_faults_.empty() && undo_actions_.empty(); }

  void ApplyDueFaults() {
    RunUndoActions(GetMonotonicTime());
    const Duration elapsed = GetMonotonicTime() - start_time_;
    UpdateSavedFraction();
    pending_faults_.remove_if([&](const Fault& fault) {
      if (fault.time > elapsed || fault.saved_fraction > saved_fraction_) return false;
      if (fault.processes.SelectsHosts()) {
        ApplyHostFault(fault);
      } else if (fault.signal != 0) {
        ApplyProcessFault(fault);
      } else {
        ApplyLinkFault(fault);
      }
      return true;
    });
  }

  void UndoFaults() {
    RunUndoActions(TimePoint::max());
    for (const Process& process : std::set(paused_processes_)) SignalProcess("resume", SIGCONT, process);
  }

 private:
  // After a takeover, that is a replica's.
  const Path& GetSupervisorDirectory() {
    if (GetMonotonicTime() < directory_expiry_time_) return supervisor_directory_;
    directory_expiry_time_ = GetMonotonicTime() + 200ms;
    const std::vector<Path> holders = ListLocalHolders(output_directory_);
    const auto active = std::ranges::find_if(holders, [](const Path& directory) {
      const HolderState state = ReadHolderState(directory);
      return state.has_live_master && !state.IsStandby() && IsHolderLive(directory);
    });
    return supervisor_directory_ =
               active == holders.end() ? ResolveOutputDirectory(output_directory_, false) : *active;
  }

  std::vector<ProcessStatus> ReadProcesses() {
    return ConvertOrDefault<ProcessTable>(ReadJsonFile(GetSupervisorDirectory() / kProcessesFile)).processes;
  }

  std::vector<std::string> SelectHosts(const EmulatedHosts& hosts, const ProcessSelector& selector) {
    const std::vector<ProcessStatus> processes = ReadProcesses();
    const auto master = std::ranges::find(processes, "master", &ProcessStatus::role);
    std::vector<std::string> names;
    for (const EmulatedHost& host : hosts.hosts()) {
      if (hosts.IsDown(host.name) || (!selector.site.empty() && host.site != selector.site)) continue;
      const bool is_selected_host =
          selector.role == "host" && host.kind == EmulatedHost::Kind::kCompute &&
          (!selector.index || host.name == fmt::format("{}-{}", host.site, *selector.index));
      const bool is_master_host =
          selector.role == "master_host" && master != processes.end() && host.name == master->host;
      if (selector.role == "site" || is_selected_host || is_master_host) names.push_back(host.name);
    }
    if (selector.role != "host") return names;
    std::ranges::shuffle(names, random_);
    names.resize(std::min<size_t>(names.size(), selector.count));
    return names;
  }

  void ApplyHostFault(const Fault& fault) {
    const EmulatedHosts hosts(output_directory_);
    const std::vector<std::string> names = SelectHosts(hosts, fault.processes);
    if (names.empty())
      return RecordError(fault.action, fmt::format("no {} with emulate_hosts matches", fault.processes.role));
    const auto record_event = [this, names, role = fault.processes.role](const char* action) {
      RecordEvent({{"action", action}, {"time", GetUnixTime()}, {"role", role}, {"hosts", names}},
                  fmt::format("{} {}", role, fmt::join(names, ", ")));
    };
    hosts.StopHosts(names, fault.erases_disks);
    record_event("kill");
    if (!fault.duration) return;
    undo_actions_.emplace(GetMonotonicTime() + *fault.duration, [=] {
      hosts.RestoreHosts(names);
      record_event("restore");
    });
  }

  // Parsing the status of 640 workers takes a tenth of the poll interval.
  void UpdateSavedFraction() {
    std::string text = ReadFileIfExists(GetSupervisorDirectory() / kMasterStatusFile).value_or("");
    if (text == status_text_) return;
    status_text_ = std::move(text);
    const Json status = Json::parse(status_text_, nullptr, /*allow_exceptions=*/false);
    if (!status.is_object()) return;
    saved_fraction_ = status.value("saved_count", 0.0) / std::max(status.value("unit_count", 0.0), 1.0);
  }

  void RunUndoActions(TimePoint now) {
    while (!undo_actions_.empty() && undo_actions_.begin()->first <= now) {
      undo_actions_.extract(undo_actions_.begin()).mapped()();
    }
  }

  std::vector<Process> SelectProcesses(const Fault& fault) {
    const ProcessSelector& selector = fault.processes;
    std::vector<Process> candidates;
    for (const ProcessStatus& entry : ReadProcesses()) {
      const Process process{entry.role, entry.site, entry.rank.value_or(entry.index.value_or(0)), entry.pid,
                            entry.incarnation};
      if (process.role == selector.role && (selector.site.empty() || process.site == selector.site) &&
          process.index == selector.index.value_or(process.index)) {
        candidates.push_back(process);
      }
    }
    std::ranges::sort(candidates);
    std::ranges::shuffle(candidates, random_);
    std::vector<Process> selection;
    for (const Process& process : candidates) {
      if (selection.size() == selector.count) break;
      const bool is_paused = paused_processes_.contains(process);
      if (fault.signal == (is_paused ? SIGSTOP : SIGCONT) || !process.IsRunning()) continue;
      selection.push_back(process);
    }
    return selection;
  }

  void ApplyProcessFault(const Fault& fault) {
    const std::vector<Process> selection = SelectProcesses(fault);
    if (selection.empty()) RecordError(fault.action, fmt::format("no {} matches", fault.processes.role));
    for (const Process& process : selection) {
      SignalProcess(fault.action, fault.signal, process);
      if (fault.duration) {
        undo_actions_.emplace(GetMonotonicTime() + *fault.duration,
                              [this, process] { SignalProcess("resume", SIGCONT, process); });
      }
    }
  }

  void SignalProcess(const std::string& action, int signal, const Process& process) {
    if (signal == SIGSTOP) paused_processes_.insert(process);
    if (signal == SIGCONT) paused_processes_.erase(process);
    if (!process.IsRunning()) return;
    const Json event = {
        {"action", action},
        {"time", GetUnixTime()},
        {"role", process.role},
        {"site", process.site},
        {process.role == "worker" || process.role == "master" ? "rank" : "index", process.index},
        {"pid", process.pid}};
    if (kill(process.pid, signal) != 0) return;
    RecordEvent(event,
                fmt::format("{} {} at {} (pid {})", process.role, process.index, process.site, process.pid));
  }

  void ApplyLinkFault(const Fault& fault) {
    SendCommand(fault.action, fault.link_command);
    if (!fault.duration) return;
    LinkCommand undo = fault.link_command;
    const bool is_cut = undo.action == LinkCommand::Action::kCut;
    if (is_cut) undo.action = LinkCommand::Action::kHeal;
    undo.bits_per_second.reset();
    undo.delay.reset();
    undo_actions_.emplace(GetMonotonicTime() + *fault.duration,
                          [this, undo, is_cut] { SendCommand(is_cut ? "heal" : "shape", undo); });
  }

  void SendCommand(const std::string& action, const LinkCommand& command) {
    try {
      SendLinkCommand(output_directory_, command);
    } catch (const Error& error) {
      RecordError(action, error.what());
      return;
    }
    RecordEvent(
        {{"action", action}, {"time", GetUnixTime()}, {"site", command.site}, {"peer", command.peer}},
        command.peer.empty() ? "site " + command.site : "link " + command.site + " - " + command.peer);
  }

  void RecordError(const std::string& action, const std::string& message) {
    RecordEvent({{"action", action}, {"time", GetUnixTime()}, {"error", message}}, "skipped: " + message);
  }

  void RecordEvent(Json event, const std::string& description) {
    const double elapsed_seconds = ToSeconds(GetMonotonicTime() - start_time_);
    event["version"] = 1;
    event["elapsed_seconds"] = elapsed_seconds;
    events_ << event.dump(-1, ' ', false, Json::error_handler_t::replace) << '\n' << std::flush;
    // Erases a progress line that another process has left on the terminal.
    std::printf("%sfault at %.1f s: %s %s\n", isatty(STDOUT_FILENO) != 0 ? "\r\033[K" : "", elapsed_seconds,
                event["action"].get_ref<const std::string&>().c_str(), description.c_str());
    std::fflush(stdout);
  }

  const std::string output_directory_;
  const TimePoint start_time_ = GetMonotonicTime();
  std::list<Fault> pending_faults_;
  std::multimap<TimePoint, std::function<void()>> undo_actions_;
  std::set<Process> paused_processes_;
  std::mt19937_64 random_;
  std::ofstream events_;
  Path supervisor_directory_;
  TimePoint directory_expiry_time_;
  std::string status_text_;
  double saved_fraction_ = 0;
};

}  // namespace

void RunFaultSchedule(const FaultSchedule& schedule, const std::string& output_directory) {
  const FileDescriptor termination = OpenTerminationSignal();
  std::signal(SIGPIPE, SIG_IGN);
  FaultInjector injector(schedule, output_directory);
  for (injector.ApplyDueFaults(); !injector.IsFinished(); injector.ApplyDueFaults()) {
    pollfd request{.fd = termination.get(), .events = POLLIN};
    if (poll(&request, 1, kPollIntervalMilliseconds) > 0) {
      injector.UndoFaults();
      return;
    }
  }
}

}  // namespace metacomm
