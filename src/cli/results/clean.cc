#include <fmt/format.h>

#include "base/quantity.h"
#include "cli/command.h"
#include "cli/results/lost_fields.h"
#include "ensemble/master/requested_steering.h"
#include "launcher/config/placement.h"
#include "launcher/ownership/job_continuity.h"
#include "launcher/ownership/store_continuity.h"
#include "launcher/stores/run_stores.h"
#include "launcher/supervisor/control.h"
#include "launcher/supervisor/status_reader.h"
#include "launcher/takeover/holder_directory.h"
#include "launcher/takeover/holder_query.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// Any status but one that this directory has seen committed may be that of a host which the job has left.
void CheckNoHolderRunsJob(const Path& output_directory, const RunStores& stores) {
  const JobDescription& job = stores.job();
  bool is_running = !HasEnded(ReadJobStatus(output_directory).state);
  if (!is_running && (!job.replica_hosts.empty() || job.HasReplicaSites())) {
    const Config config = LoadStoredConfig(output_directory / kJobDirectory);
    const bool is_manual = config.sites[config.master_site].launcher == LauncherKind::kManual;
    const HolderAnswer answer =
        QueryAllHolders(config, is_manual ? std::vector<std::string>() : config.replica_hosts,
                        {.job_id = job.job_id}, kHolderQueryTimeout, SIZE_MAX);
    is_running = std::ranges::any_of(answer.runs, [&](const HeldRun& run) {
      return run.stored.run.id == stores.local_stores().run_id && run.is_live;
    });
    if (!is_running && (is_manual || !answer.error.empty()) &&
        !GetLogDirectory(output_directory).IsKnownLatest()) {
      throw Error(
          ErrorCode::kSystem,
          fmt::format("the job may be running on a replica's host{}; stop it with `metacomm cancel {}`",
                      answer.error.empty() ? "" : " (" + answer.error + ")", output_directory.string()));
    }
  }
  if (!is_running) return;
  throw Error(ErrorCode::kInvalidArgument,
              fmt::format("the job is running; wait for its end, or stop it with `metacomm cancel {}`",
                          output_directory.string()));
}

int RunClean(const std::string& output_directory, bool removes_shared_stores) {
  CheckOutputDirectory(output_directory);
  RunStores stores(output_directory);
  if (ReadHolderState(output_directory).IsReplica() || !ReadRunFile(output_directory)) {
    throw Error(ErrorCode::kInvalidArgument,
                fmt::format("{} has only a copy of the log; give this command for {}", output_directory,
                            stores.job().GetOriginLocation()));
  }
  CheckNoHolderRunsJob(output_directory, stores);
  if (!removes_shared_stores &&
      (!IsLaunchedDirectory(output_directory, stores.job()) || FindOriginalDirectory(output_directory))) {
    throw Error(
        ErrorCode::kInvalidArgument,
        fmt::format("{0} is a copy of {1}, whose stores it shares, so remove it without `clean`. If the "
                    "original no longer needs its fields, use `metacomm clean {0} --shared`",
                    output_directory, stores.job().GetOriginLocation()));
  }
  const CleanReport report = CleanStores(stores, removes_shared_stores);
  if (report.errors.empty()) RecordCleanedFields(output_directory);
  fmt::print("Removed {} of stored fields.\n", FormatSize(static_cast<double>(report.removed_size)));
  if (report.has_shared_stores) {
    fmt::print(
        "The directory from which this one was copied keeps its stores. If it is gone, `metacomm clean {} "
        "--shared` removes them.\n",
        output_directory);
  }
  for (const std::string& error : report.errors) fmt::print(stderr, "metacomm: {}\n", error);
  return report.errors.empty() ? 0 : 1;
}

CommandAction DefineClean(CLI::App& command) {
  const auto output_directory = std::make_shared<std::string>();
  command.add_option("directory", *output_directory, "The output directory of the run")->required();
  const CLI::Option* shared =
      command.add_flag("--shared")
          ->description("Also the stores of the directory from which this one was copied");
  return [output_directory, shared] { return RunClean(*output_directory, shared->count() > 0); };
}

const CommandRegistration kClean("clean", "Delete the fields that a stopped job keeps in its sites' stores",
                                 DefineClean);

}  // namespace
}  // namespace metacomm
