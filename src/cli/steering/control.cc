// The commands that steer a job.
#include "launcher/supervisor/control.h"

#include <fmt/format.h>

#include <set>
#include <thread>

#include "cli/command.h"
#include "ensemble/master/requested_steering.h"
#include "ensemble/protocol/scheduler_timings.h"
#include "launcher/config/host_list.h"
#include "launcher/config/job_files.h"
#include "launcher/config/placement.h"
#include "launcher/supervisor/status_reader.h"

namespace metacomm {
namespace {

using Kind = SteeringCommand::Kind;

std::shared_ptr<std::string> AddDirectoryOption(CLI::App& command) {
  auto directory = std::make_shared<std::string>();
  command.add_option("directory", *directory, "Output directory")->required();
  return directory;
}

// No process of an MPI job reads steering commands.
void RefuseMpiJob(const Path& directory, std::string_view command_name) {
  CheckOutputDirectory(directory);
  if (ReadJobStatus(directory).mode == JobMode::kMpi)
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{} applies to ensembles, and this is an MPI job", command_name));
}

CommandAction DefineChange(CLI::App& command, Kind kind, const char* confirmation) {
  return [directory = AddDirectoryOption(command), kind, confirmation] {
    if (kind == Kind::kPause) RefuseMpiJob(*directory, "pause");
    SubmitCommand(*directory, {kind});
    std::puts(confirmation);
    return 0;
  };
}

CommandAction DefinePause(CLI::App& command) {
  return DefineChange(command, Kind::kPause,
                      "Paused: running units finish, and no others start until `metacomm resume`.");
}

CommandAction DefineResume(CLI::App& command) {
  return DefineChange(command, Kind::kResume,
                      "No longer paused. A job that is not running resumes with its `metacomm run` command.");
}

CommandAction DefineRecover(CLI::App& command) {
  return DefineChange(command, Kind::kRecover,
                      "The next run will accept a log that lacks acknowledged results, and recompute them.");
}

// Whether each connected site has reported after `time` that it has no running unit and no unsaved result.
bool IsDrained(const JobStatus& status, double time) {
  return std::ranges::all_of(status.sites, [&](const SiteStatus& site) {
    return site.state != SiteState::kConnected ||
           (site.last_contact_at > time && site.running_count == 0 && site.backlog_count == 0);
  });
}

// Pauses the job until its running units are saved, and then requests the cancellation. Returns false if it
// is not running.
bool DrainJob(const Path& directory) {
  JobStatus status = ReadJobStatus(directory);
  RequireKnownJobState(directory, status);
  if (HasEnded(status.state)) return false;
  RefuseMpiJob(directory, "--drain");
  const bool was_paused = ReadRequestedSteering(directory).is_paused;
  SubmitCommand(directory, {Kind::kPause});
  std::puts("Waiting for the running units. If this command is interrupted, the job stays paused.");
  std::fflush(stdout);
  double pause_time = 0;  // When the sites know of the pause, by the master's clock.
  Incarnation master_incarnation = 0;
  do {
    std::this_thread::sleep_for(SchedulerTimings().report_interval);
    status = ReadJobStatus(directory);
    const Incarnation incarnation = status.state == JobState::kPaused ? status.incarnation : 0;
    if (std::exchange(master_incarnation, incarnation) != incarnation)
      pause_time = status.updated_at + ToSeconds(SchedulerTimings().heartbeat_interval);
  } while (!HasEnded(status.state) && !(status.state == JobState::kPaused && IsDrained(status, pause_time)));
  RequireKnownJobState(directory, status);
  // In this order, no master resumes the job before it stops.
  if (!HasEnded(status.state)) QueueCommand(directory, {Kind::kCancel});
  if (!was_paused) QueueCommand(directory, {Kind::kResume});
  return true;
}

CommandAction DefineCancel(CLI::App& command) {
  const auto directory = AddDirectoryOption(command);
  const auto drains = std::make_shared<bool>();
  command.add_flag("--drain", *drains, "Let the running units finish first");
  return [directory, drains] {
    const bool is_draining = *drains && DrainJob(*directory);
    std::puts(CancelJob(*directory) || is_draining ? "The job has stopped. Saved results are kept."
                                                   : "The job is not running.");
    return 0;
  };
}

// A site's name matches no host, unless one has that name too.
void RefuseSiteNames(const Path& directory, const std::set<std::string>& names) {
  const JobStatus status = ReadJobStatus(directory, /*includes_processes=*/true);
  for (const SiteStatus& site : status.sites) {
    if (!names.contains(site.name) || std::ranges::count(status.agents, site.name, &AgentStatus::host) > 0 ||
        std::ranges::count(status.processes, site.name, &ProcessStatus::host) > 0)
      continue;
    const auto has_host = [&](const SiteConfig& config) {
      return std::ranges::count(config.hosts, site.name) > 0;
    };
    if (site.name == GetHostName() ||
        std::ranges::any_of(LoadStoredConfig(FindJobDirectory(directory)).sites, has_host))
      continue;
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format(
            "{} is a site, but exclude takes host names; `metacomm status {} --json` lists them under "
            "processes",
            site.name, directory.string()));
  }
}

struct ExcludeArguments {
  std::vector<std::string> patterns;
  bool is_undone = false;
};

CommandAction DefineExclude(CLI::App& command) {
  const auto directory = AddDirectoryOption(command);
  const auto arguments = std::make_shared<ExcludeArguments>();
  command.add_option("hosts", arguments->patterns, "Host names, or ranges such as n[001-004]")->required();
  command.add_flag("--undo", arguments->is_undone, "Use these hosts again");
  return [directory, arguments] {
    if (!arguments->is_undone) RefuseMpiJob(*directory, "exclude");
    SteeringCommand change{arguments->is_undone ? Kind::kInclude : Kind::kExclude};
    for (const std::string& pattern : arguments->patterns) {
      for (const std::string& host : ExpandHostPattern(pattern)) change.hosts.insert(host);
    }
    if (!arguments->is_undone) RefuseSiteNames(*directory, change.hosts);
    SubmitCommand(*directory, change);
    const std::set<std::string> hosts = ReadRequestedSteering(*directory).excluded_hosts;
    fmt::print("Excluded hosts: {}\n", hosts.empty() ? "none" : fmt::to_string(fmt::join(hosts, ", ")));
    return 0;
  };
}

const CommandRegistration kPause("pause", "Start no more units until resume", DefinePause);
const CommandRegistration kResume("resume", "Undo pause", DefineResume);
const CommandRegistration kCancel("cancel", "Stop a job, keeping its saved results", DefineCancel);
const CommandRegistration kExclude("exclude", "Give no more units to some hosts", DefineExclude);
const CommandRegistration kRecover("recover", "Recompute acknowledged results that the log has lost",
                                   DefineRecover);

}  // namespace
}  // namespace metacomm
