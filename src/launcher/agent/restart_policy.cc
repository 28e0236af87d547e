#include "launcher/agent/restart_policy.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

namespace metacomm {
namespace {

// A process that exits by itself sooner than this, outside a unit, has failed to start.
constexpr Duration kStartPeriod = 2s;

// An MPI job needs every rank, so it ends after this many failed starts of one.
constexpr uint32_t kMaximumReissueFailureCount = 5;

bool HasFailedToStart(const ProcessState& state, const IncarnationSummary& summary) {
  if (state.is_finished || summary.was_running_unit) return false;
  if (IsRank(state.role) && state.mode == ProcessMode::kUnknown) return true;
  // A master that crashes in a callback would otherwise restart for ever.
  if (state.role == ProcessRole::kMaster) return !summary.has_saved_results;
  if (state.role == ProcessRole::kAllocation) return !summary.has_started_tasks;
  // These exit with status 0 only after a SIGTERM.
  if (state.exit.IsSuccess() && (IsService(state.role) || state.mode == ProcessMode::kEnsemble)) return false;
  return summary.lifetime < kStartPeriod;
}

}  // namespace

bool WasKilled(const ExitCode& exit) { return exit.signal == SIGKILL || exit.signal == SIGTERM; }

void CountFailure(ProcessState& state, const IncarnationSummary& summary) {
  if (summary.exit_reason == ExitReason::kRejected || summary.exit_reason == ExitReason::kExcluded) {
    state.has_run |= summary.exit_reason == ExitReason::kExcluded;
    state.failure_count = std::max(state.failure_count + 1, kMaximumFailureCount);
  } else if (summary.exit_reason == ExitReason::kRestart) {
    state.failure_count = 0;
  } else if (!WasKilled(state.exit) && HasFailedToStart(state, summary)) {
    ++state.failure_count;
  } else {
    state.failure_count = 0;
    state.has_run = true;
  }
}

RestartDecision DecideRestart(const ProcessState& state, const Directive& directive) {
  if (directive.stop_stage != StopStage::kRunning || state.role == ProcessRole::kFaultSchedule) {
    return RestartDecision::kEnd;
  }
  if (state.role == ProcessRole::kAllocation && state.is_finished) return RestartDecision::kEnd;
  if (!IsRank(state.role)) return RestartDecision::kRestart;
  const ProcessMode mode = std::max(state.mode, directive.mode);
  if (mode == ProcessMode::kMpi) {
    const bool may_continue = state.is_reissued && !state.is_finished && !state.is_aborted &&
                              state.failure_count < kMaximumReissueFailureCount;
    return may_continue ? RestartDecision::kRestart : RestartDecision::kEnd;
  }
  if (state.role == ProcessRole::kMaster) {
    // If it is killed after the last result, the program's own final steps may not have run.
    if (state.exit.signal == SIGKILL) return RestartDecision::kRestart;
    const bool has_ended =
        state.final_state.has_value() || (state.mode == ProcessMode::kUnknown && !WasKilled(state.exit));
    return has_ended ? RestartDecision::kEnd : RestartDecision::kRestart;
  }
  if (state.is_finished || state.is_released) return RestartDecision::kEnd;
  return mode == ProcessMode::kEnsemble || WasKilled(state.exit) ? RestartDecision::kRestart
                                                                 : RestartDecision::kWaitForMode;
}

Duration GetRestartDelay(uint32_t failure_count) {
  return failure_count == 0 ? 0ms : 100ms * (1 << std::min(failure_count - 1, 7U));
}

int GetShellStatus(const ExitCode& exit) { return exit.signal != 0 ? 128 + exit.signal : exit.status; }

std::string DescribeProcessFailure(const ProcessState& state, const std::string& site) {
  if (site.empty()) return fmt::format("the {} {}", GetRoleName(state.role), state.failure);
  return fmt::format("{} {} (site {}, host {}) {}", IsRank(state.role) ? "rank" : GetRoleName(state.role),
                     state.index, site, state.host, state.failure);
}

JobOutcome GetFinalOutcome(const ProcessState& master, const std::string& site) {
  if (master.final_state == JobState::kComplete) {
    if (master.exit.IsSuccess()) return {};
    return {kExitFailure, "every unit is saved, but " + DescribeProcessFailure(master, site)};
  }
  return {master.final_state == JobState::kFailed    ? kExitFailure
          : master.final_state == JobState::kRefused ? kExitInvalidUsage
                                                     : kExitInterrupted,
          master.final_message};
}

MasterExit ClassifyMasterExit(const ProcessState& state, const ProcessRecord* record) {
  using enum MasterExit;
  if (record == nullptr) return kFailedStart;
  if (WasKilled(state.exit) || state.is_finished || record->GetExitReason() == ExitReason::kRestart ||
      state.final_state == JobState::kCancelled) {
    return kOrdinary;
  }
  if (state.final_state == JobState::kError) return kError;
  if (state.final_state == JobState::kRefused) return kRefusal;
  return record->GetHeartbeatCount() == 0 ? kFailedStart : kOrdinary;
}

std::optional<RunEnd> PlanRunEnd(const ProcessState& master, const ProcessRecord& record, uint64_t session,
                                 const std::string& site) {
  if (!master.final_state || ClassifyMasterExit(master, &record) != MasterExit::kOrdinary ||
      record.GetHeartbeatCount() == 0 || record.GetMasterFault() != MasterFault::kNone ||
      DecideRestart(master, {}) != RestartDecision::kEnd) {
    return std::nullopt;
  }
  const JobOutcome outcome = GetFinalOutcome(master, site);
  return RunEnd{record.GetHolderMemory().promised_epoch, session, outcome.exit_status, outcome.message,
                GetShellStatus(master.exit)};
}

}  // namespace metacomm
