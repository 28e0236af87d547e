#include "ensemble/master/requested_steering.h"

#include "ensemble/master/generations/retry_request.h"
#include "upgrade/control_file.h"
#include "wire/directory_layout.h"

namespace metacomm {

LogDirectory GetLogDirectory(const std::string& output_directory) {
  return {GetPosixFileSystem(), output_directory + "/" + kResultLogDirectory};
}

SteeringState ReadRequestedSteering(const std::string& output_directory) {
  SteeringState steering = GetLogDirectory(output_directory).ReadRequestedSteering();
  for (const SteeringCommand& command : upgrade::ReadControlFile(output_directory)) steering.Apply(command);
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
