#include "launcher/takeover/holder_query.h"

#include <iostream>

#include "ensemble/master/requested_steering.h"
#include "launcher/plan/launch_plan.h"
#include "launcher/process/child_process.h"
#include "launcher/ssh/ssh_wrapper.h"
#include "launcher/takeover/holder_directory.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTimeout = 60s;
// The output of a login script precedes it.
constexpr std::string_view kAnswerMarker = "metacomm-holder-answer ";

// Returns the directory of the latest run among `holders` whose origin was `output_directory`.
std::optional<Path> FindLatestHolder(const std::vector<Path>& holders, const Path& output_directory) {
  std::map<fs::file_time_type, Path> directories;
  for (const Path& holder : holders) {
    const std::optional<MasterCommand> origin = ReadMasterCommand(holder);
    std::error_code ignored;
    if (origin && Path(origin->output_directory) / "" == output_directory / "")
      directories[fs::last_write_time(holder / kMasterCommandFile, ignored)] = holder;
  }
  return directories.empty() ? std::nullopt : std::optional(directories.rbegin()->second);
}

}  // namespace

HolderAnswer QueryHolderHost(const SiteConfig& site, const std::string& host, const HolderQuery& query) {
  const CommandLine command = MakeHostCommand(site, host, {"query-holders", GetSiteDirectory(site)});
  const std::string output =
      RunCommand(SshWrapper().WrapCommand(command), AsText(Serialize(query)), kTimeout).output;
  const size_t marker = output.find(kAnswerMarker);
  if (marker == std::string::npos) return {.error = output.empty() ? "no answer" : output};
  return Deserialize<HolderAnswer>(SharedBytes::Copy(AsBytes(output).subspan(marker + kAnswerMarker.size())));
}

void AnswerHolderQuery(const Path& site_directory) {
  const auto query = Deserialize<HolderQuery>(Bytes(std::istreambuf_iterator<char>(std::cin), {}));
  HolderAnswer answer;
  std::vector<Path> holders;
  std::error_code ignored;  // Some directories may be another user's.
  for (const fs::directory_entry& entry : fs::directory_iterator(site_directory, ignored)) {
    const Path& run = entry.path();
    std::ranges::copy(fs::directory_iterator(run / kHoldersDirectory, ignored), std::back_inserter(holders));
    if (query.job_id != 0 && access((run / kReplicasDirectory).c_str(), R_OK) == 0)
      std::ranges::copy(ListStoredRuns(run / kReplicasDirectory, query.job_id),
                        std::back_inserter(answer.stored_runs));
  }
  for (const Path& holder : holders) {
    if (query.run_id == 0 || ReadRunFile(holder).value_or(RunFile()).run.id != query.run_id) continue;
    for (const SteeringCommand& command : query.commands) GetLogDirectory(holder).QueueCommand(command);
    answer.has_queued_commands = true;
  }
  if (!query.output_directory.empty()) {
    std::optional<Path> holder = FindLiveHolderDirectory(query.output_directory);
    if (!holder && query.includes_ended_runs) holder = FindLatestHolder(holders, query.output_directory);
    if (const std::optional<RunFile> run_file = holder ? ReadRunFile(*holder) : std::nullopt) {
      answer.job_files = ReadJobFiles(*holder / kJobDirectory, true);
      answer.run = run_file->run;
    }
  }
  WriteAll(STDOUT_FILENO, std::string(kAnswerMarker).append(AsText(Serialize(answer))));
}

}  // namespace metacomm
