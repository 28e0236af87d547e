#include "launcher/supervisor/control.h"

#include <thread>

#include "launcher/agent/agent_daemon.h"
#include "launcher/config/job_files.h"
#include "launcher/ownership/output_directory.h"
#include "launcher/ownership/rejoin.h"
#include "launcher/supervisor/status_reader.h"
#include "launcher/supervisor/supervisor.h"
#include "launcher/takeover/control_copies.h"
#include "launcher/takeover/holder_directory.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// The master gets this long to cancel the job itself, so that its program can clean up.
constexpr Duration kMasterCancelTimeout = 3s;
constexpr Duration kStopTimeout = 60s;
constexpr Duration kCopyTimeout = 5s;

// Returns whether `condition` became true within `timeout`.
bool WaitUntil(Duration timeout, const std::function<bool()>& condition) {
  for (const TimePoint deadline = GetMonotonicTime() + timeout; !condition();
       std::this_thread::sleep_for(10ms)) {
    if (GetMonotonicTime() > deadline) return false;
  }
  return true;
}

bool IsRunning(const Path& directory) {
  return FindLockHolder(directory / kSupervisorLock) || FindLivePlan(directory);
}

}  // namespace

void CheckOutputDirectory(const Path& path) {
  if (!std::filesystem::exists(path / kJobDirectory / kJobFile)) {
    throw Error(ErrorCode::kInvalidArgument, path.string() + " is not the output directory of a job");
  }
}

void UpdateControl(const Path& output_directory, const std::function<void(Json&)>& change, bool is_mirrored) {
  CheckOutputDirectory(output_directory);
  const std::unique_ptr<ProcessLock> lock = LockControlFile(output_directory);
  Json control = {{"version", 1},
                  {"paused", false},
                  {"cancelled", false},
                  {"excluded_hosts", Json::array()},
                  {"retries", Json::array()},
                  {"recover", false}};
  control.update(ReadJsonFile(output_directory / kControlFile));
  change(control);
  if (is_mirrored) {
    control[kControlEditTimeKey] = std::max(GetUnixMicroseconds(), GetControlEditTime(control) + 1);
  }
  ReplaceFile(output_directory / kControlFile, FormatJson(control));
}

void SubmitControlEdit(const Path& output_directory, const std::function<void(Json&)>& change) {
  const bool is_replica = ReadHolderState(output_directory).value_or(HolderState()).index != kOriginHolder;
  // The next run begins in an output directory, and need not hear this holder.
  if (is_replica && !IsRunning(output_directory)) {
    throw Error(ErrorCode::kInvalidArgument,
                output_directory.string() +
                    " is a replica's copy of a job that is not running; give this command in the output "
                    "directory. If that is lost, restore it first with `metacomm run --adopt`");
  }
  UpdateControl(output_directory, change);
  if (!std::filesystem::exists(output_directory / kTakeoverFile)) return;
  const uint64_t edit_time = GetControlEditTime(ReadJsonFile(output_directory / kControlFile));
  const auto is_copied = [&] {
    return ReadHolderState(output_directory).value_or(HolderState()).copied_edit_time >= edit_time;
  };
  WaitUntil(kCopyTimeout, [&] { return is_copied() || !IsRunning(output_directory); });
  if (is_copied() || (!is_replica && !IsRunning(output_directory) && SendControlToReplicas(output_directory)))
    return;
  WriteAll(
      STDERR_FILENO,
      "metacomm: warning: the log's other holders have not confirmed this change; it may be lost if this "
      "host fails before they answer\n");
}

void ClearControlFlags(const Path& output_directory, const std::vector<std::string>& keys) {
  const Json stored = ReadJsonFile(output_directory / kControlFile);
  for (const std::string& key : keys) {
    if (stored.value(key, false))
      UpdateControl(output_directory, [&](Json& control) { control[key] = false; });
  }
}

void PrepareControl(const Path& output_directory, bool accepts_changes) {
  ClearControlFlags(output_directory, {"cancelled"});
  const Json stored = ReadJsonFile(output_directory / kControlFile);
  // Release 0.1.0 counted the requests for a retry in control.json, and those applied in master_status.json.
  if (stored.value("retry_generation", 0) >
      ReadJsonFile(output_directory / kMasterStatusFile).value("retry_generation", 0))
    UpdateControl(output_directory, [](Json& control) { AddRetryRequest(control, {}, {}); });
  if (!std::filesystem::exists(output_directory / kJobDirectory / kJobFile) ||
      !(accepts_changes || stored.contains("acceptance_id") || stored.contains("retry_generation"))) {
    return;
  }
  UpdateControl(
      output_directory,
      [&](Json& control) {
        control.erase("retry_generation");
        control.erase("acceptance_id");
        if (accepts_changes) control["acceptance_id"] = GetUnixMicroseconds();
      },
      false);
}

void AddRetryRequest(Json& control, RetryRequest request, const GenerationHistory& generations) {
  auto requests = SelectPendingRetries(control["retries"].get<std::vector<RetryRequest>>(), generations);
  // Not the successor of a stored id, which a disconnected holder could choose too.
  request.id = GetUnixMicroseconds();
  requests.push_back(request);
  control["retries"] = requests;
}

bool CancelJob(const Path& output_directory) {
  CheckOutputDirectory(output_directory);
  // A replica that was started manually outlives a cancelled run.
  const auto has_stopped = [&] {
    const std::optional<HolderState> holder = ReadHolderState(output_directory);
    return !FindLockHolder(output_directory / kSupervisorLock) ||
           (holder && holder->session == 0 && holder->IsStandby() && holder->outcome);
  };
  if (has_stopped()) {
    if (!FindLivePlan(output_directory) && !JoinLiveRun(output_directory)) return false;
    if (const std::optional<LockHolder> owner = FindOwnerOnOtherHost(output_directory)) {
      throw Error(ErrorCode::kInvalidArgument, "the job has no supervisor; cancel it on host " + owner->host);
    }
    StartSupervisor(std::filesystem::canonical(output_directory));  // Only it can reach every agent.
    WaitUntil(kMasterCancelTimeout, [&] { return !has_stopped(); });
  }
  UpdateControl(output_directory, [](Json& control) { control["cancelled"] = true; });
  const bool is_mpi = ReadRunStatus(output_directory).mode == JobMode::kMpi;
  WaitUntil(is_mpi                                 ? 0s
            : IsStandbyDirectory(output_directory) ? kStopTimeout
                                                   : kMasterCancelTimeout,
            has_stopped);
  bool is_interrupted = false;
  const bool is_stopped = WaitUntil(kStopTimeout, [&] {
    is_interrupted = is_interrupted || InterruptSupervisor(output_directory);
    return has_stopped();
  });
  if (!is_stopped) throw Error(ErrorCode::kSystem, "the job has not stopped; cancel it on the master's host");
  return true;
}

}  // namespace metacomm
