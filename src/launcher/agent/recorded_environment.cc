#include "launcher/agent/recorded_environment.h"

#include <fmt/format.h>

#include "ensemble/context/environment.h"
#include "ensemble/context/launch_environment.h"
#include "launcher/agent/sealed_file.h"

namespace metacomm {
namespace {

Path GetValuesPath(const NodeAgentOptions& agent, uint64_t environment_id) {
  return GetEnvironmentDirectory(agent.directory / "workers") / fmt::format("{:016x}", environment_id);
}

}  // namespace

Variables ApplyRecordedEnvironment(const NodeAgentOptions& agent, const JobDescription& job,
                                   SpawnOptions& worker) {
  const auto remove_live_variables = [&](Variables& variables) {
    std::erase_if(variables,
                  [&](const auto& entry) { return MatchesVariable(job.live_variables, entry.first); });
  };
  Variables inherited = GetProcessVariables(), settings = SelectSettings(inherited, agent.plan.host);
  remove_live_variables(settings);
  const Path selection_path = agent.code_directory / ("environment-" + agent.plan.site);
  LaunchEnvironment environment{ComputeVariableDigests(settings), ReadEnvironmentId(selection_path)};
  std::optional<Bytes> recorded_bytes;
  try {
    if (environment.selected_id != 0)
      recorded_bytes = ReadSealedFile(GetValuesPath(agent, environment.selected_id));
    if (const Path path = GetValuesPath(agent, ComputeEnvironmentId(environment.digests));
        !recorded_bytes && !std::filesystem::exists(path))
      WriteSealedFile(path, Serialize(settings));
  } catch (const std::runtime_error&) {
    // A worker whose values cannot be restored is compared with the others, as another site's would be.
    recorded_bytes.reset();
  }
  if (recorded_bytes) {
    auto recorded = Deserialize<Variables>(*std::move(recorded_bytes));
    remove_live_variables(recorded);
    for (const auto& [name, value] : settings) inherited.erase(name);
    for (auto& [name, value] : recorded) inherited[name] = std::move(value);
    worker.inherited_variables = inherited;
    environment.is_restored = true;
  }
  std::ranges::move(FormatLaunchEnvironment(environment, selection_path),
                    std::back_inserter(worker.variables));
  return inherited;
}

}  // namespace metacomm
