#include <fmt/format.h>

#include <thread>

#include "base/quantity.h"
#include "cli/command.h"
#include "ensemble/protocol/scheduler_timings.h"
#include "launcher/config/job_files.h"
#include "launcher/supervisor/control.h"
#include "launcher/supervisor/status_reader.h"

namespace metacomm {
namespace {

struct DrainArguments {
  std::string directory, site;
  bool is_undone = false, abandons = false, waits = false;
};

// Returns false if another command ends the drain.
bool WaitForDrain(const DrainArguments& arguments, bool moves_master) {
  while (true) {
    const JobStatus status = ReadJobStatus(arguments.directory);
    const auto site = std::ranges::find(status.sites, arguments.site, &SiteStatus::name);
    if (site == status.sites.end() || site->drain.empty() || site->drain == "abandoned") return false;
    RequireKnownJobState(arguments.directory, status);
    if (HasEnded(status.state)) return true;
    if (site->drain == "drained" && !(moves_master && status.master_site == arguments.site)) return true;
    std::this_thread::sleep_for(SchedulerTimings().report_interval);
  }
}

int DrainSite(const DrainArguments& arguments) {
  using enum SteeringCommand::Kind;
  CheckOutputDirectory(arguments.directory);
  const JobDescription job = ReadJobDescription(FindJobDirectory(arguments.directory));
  const SiteIndex site = job.GetSiteIndex(arguments.site);
  const JobStatus status = ReadJobStatus(arguments.directory);
  if (status.mode == JobMode::kMpi)
    throw Error(ErrorCode::kInvalidArgument, "drain applies to ensembles, and this is an MPI job");
  SubmitCommand(arguments.directory, {.kind = arguments.is_undone  ? kUndrain
                                              : arguments.abandons ? kAbandon
                                                                   : kDrain,
                                      .value = site});
  if (arguments.is_undone) {
    fmt::print("Site {} gets units again.\n", arguments.site);
    return 0;
  }
  if (arguments.abandons) {
    fmt::print("Site {} is abandoned: the other sites compute again what only it has.\n", arguments.site);
  } else {
    fmt::print(
        "Draining site {}: its running units finish, no others start, and its allocations are released.\n",
        arguments.site);
  }
  if (site < status.sites.size() && status.sites[site].store_bytes > 0 && !arguments.abandons) {
    fmt::print(
        "Its store keeps {} of fields with store=site or store=temporary. They do not move, and cannot be "
        "read "
        "while the site is down.\n",
        FormatSize(static_cast<double>(status.sites[site].store_bytes)));
  }
  const bool has_master = status.master_site == arguments.site;
  const bool moves_master = has_master && job.HasReplicaSites();
  if (has_master) {
    std::puts(moves_master ? "The master moves to one of replica_sites."
                           : "The master stays there, because the job has no replica_sites. No result is "
                             "saved while that site is down.");
  }
  if (!arguments.waits) return 0;
  std::fflush(stdout);
  if (!WaitForDrain(arguments, moves_master))
    throw Error(ErrorCode::kSystem,
                fmt::format("another command has ended the drain of site {}", arguments.site));
  fmt::print("Site {} is drained.\n", arguments.site);
  return 0;
}

CommandAction DefineDrain(CLI::App& command) {
  const auto arguments = std::make_shared<DrainArguments>();
  command.add_option("directory", arguments->directory, "Output directory")->required();
  command.add_option("--site", arguments->site, "Name of the site")->required();
  CLI::Option* undo = command.add_flag("--undo", arguments->is_undone, "Use the site again");
  CLI::Option* abandon =
      command
          .add_flag("--abandon", arguments->abandons, "The site will not return; recompute what only it has")
          ->excludes(undo);
  command.add_flag("--wait", arguments->waits, "Return once the site may be shut down")
      ->excludes(undo, abandon);
  return [arguments] { return DrainSite(*arguments); };
}

const CommandRegistration kDrainSite("drain", "Empty a site before its downtime", DefineDrain);

}  // namespace
}  // namespace metacomm
