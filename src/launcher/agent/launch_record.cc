#include "launcher/agent/launch_record.h"

#include "base/error.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

Path GetLaunchRecordPath(const Path& directory, const std::string& agent_name) {
  return directory / kRunDirectory /
         (agent_name == kJobFilesRecordName ? "job-files.json" : "agent-" + agent_name + ".json");
}

}  // namespace

LaunchRecord ReadLaunchRecord(const Path& directory, const std::string& agent_name) {
  const Json document = ReadJsonFile(GetLaunchRecordPath(directory, agent_name));
  return {document.value("session", uint64_t{0}), document.value("has_ended", false)};
}

void WriteLaunchRecord(const Path& directory, const std::string& agent_name, const LaunchRecord& record) {
  try {
    ReplaceFile(GetLaunchRecordPath(directory, agent_name),
                FormatJson({{"session", record.session}, {"has_ended", record.has_ended}}),
                {.is_durable = record.has_ended});
  } catch (const Error& error) {
    LogMessage(error.what());
  }
}

}  // namespace metacomm
