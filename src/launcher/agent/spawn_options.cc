#include "launcher/agent/spawn_options.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/system/executable.h"
#include "base/system/thread_variables.h"
#include "ensemble/identity/code_pin.h"
#include "ensemble/observer/observer.h"
#include "launcher/agent/recorded_environment.h"
#include "wire/command_tracing.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

bool IsPythonCommand(const std::vector<std::string>& command) {
  return std::ranges::any_of(command, [](const Path& word) {
    return word.filename().string().starts_with("python") || word.extension() == ".py";
  });
}

// A script or a system command may read files for the linked program that it starts.
void TraceWrapper(const ProcessState& state, SpawnOptions& options) {
  const std::optional<std::string> path = FindExecutable(options.command.front(), options.working_directory);
  if (!path || *path == GetExecutablePath() || (!IsSystemPath(*path) && IsElfFile(*path)) ||
      IsPythonCommand({*path}))
    return;
  const std::string log_path = fmt::format(
      "{}/wrapper-paths-{}", GetFileTableDirectory(state.data_directory, state.role == ProcessRole::kMaster),
      state.index);
  options.command.insert(options.command.begin(),
                         {GetExecutablePath(), "trace-paths", "--log", log_path, "--"});
  options.variables.push_back(fmt::format("{}={}", kWrapperLogVariable, log_path));
}

}  // namespace

Path GetDataDirectory(const NodeAgentOptions& options, ProcessRole role, uint32_t index) {
  switch (role) {
    case ProcessRole::kMaster:
      return options.directory / kResultLogDirectory;
    case ProcessRole::kWorker:
      return options.directory / "workers" / std::to_string(index);
    case ProcessRole::kGateway:
      return options.directory / kGatewaysDirectory / fmt::format("{}-{}", options.plan.site, index);
    case ProcessRole::kReplica:
      return options.directory / kReplicasDirectory / std::to_string(index);
    default:
      return {};
  }
}

void UsePinnedCode(const NodeAgentOptions& agent, ProcessRole role, SpawnOptions& options) {
  const CodePin pin(agent.code_directory /
                    (role == ProcessRole::kMaster ? "master" : "site-" + agent.plan.site));
  if (role == ProcessRole::kAllocation) {
    pin.PinCommand(options.command, options.working_directory);
    options.variables.push_back(fmt::format("{}={}", kCodeDirectoryVariable, agent.code_directory.string()));
  } else if (IsRank(role)) {
    if (options.command.front() != GetExecutablePath())
      pin.PinCommand(options.command, options.working_directory);
    for (std::string& variable : pin.PrepareCommand(options.command, options.working_directory))
      options.variables.push_back(std::move(variable));
  }
}

SpawnOptions MakeSpawnOptions(const NodeAgentOptions& agent, const JobDescription& job,
                              const ProcessRange& range, const ProcessState& state,
                              const HolderSlot* holder_slot) {
  SpawnOptions options{
      .command = range.role == ProcessRole::kAllocation ? range.allocation.rank_command : range.command,
      .variables = {"METACOMM_JOB_DIRECTORY=" + agent.job_directory.string(),
                    "METACOMM_RUN=" +
                        FormatRunIdentity(holder_slot != nullptr ? holder_slot->run() : agent.run),
                    "METACOMM_SITE=" + agent.plan.site, "METACOMM_HOST=" + agent.plan.host,
                    "METACOMM_DATA_DIRECTORY=" + state.data_directory,
                    fmt::format("METACOMM_{}={}", IsRank(state.role) ? "RANK" : "INDEX", state.index),
                    fmt::format("METACOMM_LAUNCH={}", agent.session),
                    fmt::format("METACOMM_INCARNATION={}", state.incarnation)},
      .working_directory = agent.plan.working_directory};
  if (holder_slot != nullptr) holder_slot->AdjustCommand(state.role, options);
  if (options.command.front() == kMetacommCommand) options.command.front() = GetExecutablePath();
  if (state.role == ProcessRole::kMaster) {
    METACOMM_CHECK(holder_slot != nullptr);
    options.variables.push_back("METACOMM_OUTPUT_DIRECTORY=" + holder_slot->GetOutputDirectory().string());
  }
  if (IsRank(state.role)) {
    const Variables inherited = state.role == ProcessRole::kWorker
                                    ? ApplyRecordedEnvironment(agent, job, options)
                                    : GetProcessVariables();
    const uint32_t thread_count = job.sites[job.GetSiteIndex(agent.plan.site)].cores_per_worker;
    std::ranges::move(ListThreadVariables(thread_count, inherited), std::back_inserter(options.variables));
    // It gives a set of strings the same order in every rank.
    if (IsPythonCommand(range.command) && !inherited.contains("PYTHONHASHSEED"))
      options.variables.emplace_back("PYTHONHASHSEED=0");
  }
  UsePinnedCode(agent, state.role, options);
  if (range.role == ProcessRole::kAllocation) options.command = range.command;
  if (IsRank(state.role) && job.observes_units) TraceWrapper(state, options);
  return options;
}

}  // namespace metacomm
