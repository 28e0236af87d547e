// Whether and when an agent restarts a process. No I/O.
#pragma once

#include "launcher/agent/process_state.h"
#include "launcher/takeover/leadership.h"

namespace metacomm {

// Failures in a row after which a process is taken to be unable to start. They span about 1.5 s.
constexpr uint32_t kMaximumFailureCount = 5;

// What the agent saw of one incarnation, beyond its ProcessState.
struct IncarnationSummary {
  Duration lifetime{};
  ExitReason exit_reason = ExitReason::kNone;
  bool was_running_unit = false;
  bool has_started_tasks = false;  // Allocation.
  bool has_saved_results = false;  // Master: the saved count changed.
};

// Whether the process was ended by SIGKILL or SIGTERM, which say nothing about the program.
bool WasKilled(const ExitCode& exit);

// Updates `has_run` and `failure_count` after an exit.
void CountFailure(ProcessState& state, const IncarnationSummary& summary);

enum class RestartDecision : uint8_t {
  kRestart,
  kEnd,
  kWaitForMode,  // A rank that never called the library is restarted only if the job is an ensemble.
};
RestartDecision DecideRestart(const ProcessState& state, const Directive& directive);

// Zero without failures; otherwise doubles from 100 ms to about 13 s.
Duration GetRestartDelay(uint32_t failure_count);

// The exit status, or 128 plus the signal.
int GetShellStatus(const ExitCode& exit);
// `site` is empty for a process of the testbed.
std::string DescribeProcessFailure(const ProcessState& state, const std::string& site);
// Returns the outcome of the run whose master has exited with a final_state.
JobOutcome GetFinalOutcome(const ProcessState& master, const std::string& site);
// `record` is null if the master could not be started.
MasterExit ClassifyMasterExit(const ProcessState& state, const ProcessRecord* record);
// Returns what the agent must commit after this exit of the master, if that ends a run that it has served.
std::optional<RunEnd> PlanRunEnd(const ProcessState& master, const ProcessRecord& record, uint64_t session,
                                 const std::string& site);

}  // namespace metacomm
