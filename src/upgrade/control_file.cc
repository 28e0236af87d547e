#include "upgrade/control_file.h"

#include <algorithm>
#include <filesystem>

#include "base/files/file_system.h"
#include "status/json_fields.h"
#include "wire/directory_layout.h"

namespace metacomm::upgrade {
namespace {

struct StoredRetry : RetryRequest {
  METACOMM_JSON_FIELDS(StoredRetry, id, unit_ranges, revision, may_discard_rounds, site_counts)
};

// Release 0.1.0 counted the requests for a retry in control.json, and those applied in master_status.json.
bool HasCountedRetry(const Json& control, const std::string& output_directory) {
  if (!control.contains("retry_generation")) return false;
  const Json status =
      Json::parse(ReadFileIfExists(output_directory + "/" + kMasterStatusFile).value_or(""), nullptr, false);
  return control.value("retry_generation", 0) >
         (status.is_object() ? status.value("retry_generation", 0) : 0);
}

// False for a user's file of that name.
bool HasControlFile(const std::string& output_directory) {
  const Json control =
      Json::parse(ReadFileIfExists(output_directory + "/" + kControlFile).value_or(""), nullptr, false);
  return std::ranges::any_of(std::array{"paused", "recover", "excluded_hosts", "retries", "retry_generation"},
                             [&](const char* key) { return control.contains(key); });
}

}  // namespace

std::vector<SteeringCommand> ReadControlFile(const std::string& output_directory) {
  using enum SteeringCommand::Kind;
  const std::string path = output_directory + "/" + kControlFile;
  std::vector<SteeringCommand> commands;
  if (!HasControlFile(output_directory)) return commands;
  try {
    const Json control = Json::parse(ReadFileIfExists(path).value_or("{}"));
    if (control.value("paused", false)) commands.push_back({kPause});
    if (control.value("recover", false)) commands.push_back({kRecover});
    if (auto hosts = control.value("excluded_hosts", std::set<std::string>()); !hosts.empty())
      commands.push_back({.kind = kExclude, .hosts = std::move(hosts)});
    for (const RetryRequest& retry : control.value("retries", std::vector<StoredRetry>()))
      commands.push_back({.kind = kRetry, .retry = retry});
    if (HasCountedRetry(control, output_directory))
      commands.push_back({.kind = kRetry, .retry = RetryRequest{1}});
  } catch (const Json::exception& error) {
    throw Error(ErrorCode::kInvalidArgument, path + ": " + error.what());
  }
  return commands;
}

void ConvertControlFile(const std::string& output_directory,
                        const std::function<void(const SteeringCommand&)>& queue_command) {
  if (!HasControlFile(output_directory)) return;
  for (const SteeringCommand& command : ReadControlFile(output_directory)) queue_command(command);
  if (std::filesystem::remove(output_directory + "/" + kControlFile))
    GetPosixFileSystem().SyncDirectory(output_directory);
}

}  // namespace metacomm::upgrade
