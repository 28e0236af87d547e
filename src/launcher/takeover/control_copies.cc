#include "launcher/takeover/control_copies.h"

#include "launcher/config/job_files.h"
#include "launcher/plan/launch_plan.h"
#include "launcher/process/child_process.h"
#include "launcher/ssh/site_command.h"
#include "launcher/ssh/ssh_wrapper.h"
#include "launcher/takeover/holder_directory.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr Duration kCommandTimeout = 15s;

// Returns the requests of both versions, by ascending id. A master skips those that it has applied.
Json MergeRetries(const Json& received, const Json& stored) {
  std::map<uint64_t, Json> requests;
  for (const Json* control : {&received, &stored}) {
    for (const Json& request : control->value("retries", Json::array()))
      requests[request.at("id").get<uint64_t>()] = request;
  }
  Json list = Json::array();
  for (auto& [id, request] : requests) list.push_back(std::move(request));
  return list;
}

}  // namespace

uint64_t GetControlEditTime(const Json& control) { return control.value(kControlEditTimeKey, uint64_t{0}); }

// An acceptance of changes belongs to a launch and is no edit, so it is always that of the master's holder.
void MergeControlFile(const Path& directory, const Json& received, bool is_from_master) {
  constexpr const char* kAcceptanceKey = "acceptance_id";
  const auto merge_with = [&](const Json& stored) {
    Json control = GetControlEditTime(received) > GetControlEditTime(stored) ? received : stored;
    if (Json retries = MergeRetries(received, stored); !retries.empty())
      control["retries"] = std::move(retries);
    control.erase(kAcceptanceKey);
    if (const Json& source = is_from_master ? received : stored; source.contains(kAcceptanceKey))
      control[kAcceptanceKey] = source[kAcceptanceKey];
    return control;
  };
  if (const Json stored = ReadJsonFile(directory / kControlFile); merge_with(stored) == stored) return;
  const std::unique_ptr<ProcessLock> lock = LockControlFile(directory);
  ReplaceFile(directory / kControlFile, FormatJson(merge_with(ReadJsonFile(directory / kControlFile))));
}

bool SendControlToReplicas(const Path& output_directory) {
  const Config config = LoadConfig(output_directory / kJobDirectory / kConfigFile);
  const SiteConfig& site = config.sites[config.master_site];
  const std::optional<RunFile> run_file = ReadRunFile(output_directory);
  if (!run_file || site.launcher == LauncherKind::kManual) return false;
  const CommandLine arguments = {"merge-control", GetSiteDirectory(site), std::to_string(run_file->run.id)};
  const std::string control = ReadFile(output_directory / kControlFile);
  SshWrapper wrapper;
  bool is_stored = false;
  for (const std::string& host : config.replica_hosts) {
    const CommandLine command = wrapper.WrapCommand(MakeHostCommand(site, host, arguments));
    is_stored |= RunCommand(command, control, kCommandTimeout).exit.IsSuccess();
  }
  return is_stored;
}

bool MergeControlIntoHolders(const Path& site_directory, uint64_t run_id, const Json& received) {
  bool is_stored = false;
  for (const Path& directory : ListHolderDirectories(site_directory)) {
    if (ReadRunFile(directory).value_or(RunFile()).run.id != run_id) continue;
    MergeControlFile(directory, received, false);
    is_stored = true;
  }
  return is_stored;
}

}  // namespace metacomm
