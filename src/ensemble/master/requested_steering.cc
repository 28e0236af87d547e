#include "ensemble/master/requested_steering.h"

#include <algorithm>

#include "ensemble/master/generations/retry_request.h"
#include "status/json_fields.h"
#include "wire/directory_layout.h"

namespace metacomm {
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

}  // namespace

LogDirectory GetLogDirectory(const std::string& output_directory) {
  return {GetPosixFileSystem(), output_directory + "/" + kResultLogDirectory};
}

bool HasControlFile(const std::string& output_directory) {
  const Json control =
      Json::parse(ReadFileIfExists(output_directory + "/" + kControlFile).value_or(""), nullptr, false);
  return std::ranges::any_of(std::array{"paused", "recover", "excluded_hosts", "retries", "retry_generation"},
                             [&](const char* key) { return control.contains(key); });
}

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

SteeringState ReadRequestedSteering(const std::string& output_directory) {
  SteeringState steering = GetLogDirectory(output_directory).ReadRequestedSteering();
  for (const SteeringCommand& command : ReadControlFile(output_directory)) steering.Apply(command);
  return steering;
}

std::vector<RetryRequest> ListPendingRetries(const std::string& output_directory, const LogState& state) {
  SteeringState steering = state.steering;
  try {
    for (const RetryRequest& retry : ReadRequestedSteering(output_directory).pending_retries)
      steering.Apply({.kind = SteeringCommand::Kind::kRetry, .retry = retry});
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kSystem) throw;  // A reader may lack the permission for the queue.
  }
  std::erase_if(steering.pending_retries,
                [&](const RetryRequest& retry) { return state.generations.HasAppliedRequest(retry.id); });
  return steering.pending_retries;
}

RangeSet SelectPendingRetryUnits(const std::string& output_directory, const LogState& state) {
  RangeSet units;
  if (!state.job) return units;
  for (const RetryRequest& retry : ListPendingRetries(output_directory, state))
    units.Insert(PlanRetry(state, retry).generation.discarded_units);
  return units;
}

}  // namespace metacomm
