// What agents report about their processes, and what they are told about the job.
#pragma once

#include "launcher/config/job_outcome.h"
#include "launcher/plan/launch_plan.h"
#include "launcher/process/child_process.h"
#include "status/job_status.h"
#include "wire/identity.h"
#include "wire/process_record.h"
#include "wire/run_state.h"

namespace metacomm {

// The latest state of one rank, gateway or other process, across its restarts.
struct ProcessState {
  ProcessRole role = ProcessRole::kWorker;
  uint32_t index = 0;
  pid_t pid = 0;  // 0 while it is not running.
  Incarnation incarnation = 0;
  std::string host;
  std::string data_directory;
  ProcessMode mode = ProcessMode::kUnknown;  // Of this incarnation, as last read.
  bool has_ended = false;                    // It will not be restarted.
  bool has_run = false;                      // Some incarnation got past its start.
  uint32_t failure_count = 0;                // Consecutive incarnations that did not.
  bool is_reissued = false;    // A worker of a job with [mpi_reissue]. Any agent may take it over.
  bool is_stateless = false;   // With stateless_workers, so it has no work left after MPI_Finalize.
  QueueReason pending_reason;  // Of an allocation.

  // About the last exit.
  ExitCode exit;
  bool is_aborted = false;
  bool is_finished = false;
  bool is_released = false;  // A worker for whose host's remaining time no unit is short enough.
  std::string failure;       // What happened, as a predicate: "exited with status 1: <last line of stderr>".
  std::optional<JobState> final_state;  // Master: the `state` in master_status.json, if that ends the run.
  std::string final_message;            // Master: its `message`.

  // For a master or replica.
  std::optional<uint32_t> holder_index;
  bool is_idle_spare = false;
  LostSites lost_sites;  // For rank 0 of an MPI job.

  METACOMM_FIELDS(role, index, pid, incarnation, host, data_directory, mode, has_ended, has_run, is_reissued,
                  is_stateless, failure_count, exit, is_aborted, is_finished, failure, final_state,
                  final_message, holder_index, is_idle_spare, pending_reason, is_released, lost_sites)
};

struct AgentCallbacks {
  std::function<void(const ProcessState&)> on_state;
  // `stream` is STDOUT_FILENO or STDERR_FILENO.
  std::function<void(int stream, std::string_view text)> on_output;
  // Under `metacomm run`, twice a second: the directory of a holder needs a supervisor, unless it has one.
  std::function<void(const Path& holder_directory)> on_supervisor_needed;
};

// A job stops in this order, so that workers can still deliver their results.
enum class StopStage : uint8_t {
  kRunning,
  kDraining,     // Nothing is restarted. Workers, allocations and the fault schedule get SIGTERM.
  kTerminating,  // Workers get SIGKILL and the rest SIGTERM.
  kKilling,
};

// For workers that a batch system stops. Slurm allows 30 s between SIGTERM and SIGKILL by default.
constexpr Duration kBatchDrainTimeout = 10s;

inline bool IsDrainedFirst(ProcessRole role) {
  return role == ProcessRole::kWorker || role == ProcessRole::kAllocation ||
         role == ProcessRole::kFaultSchedule;
}

// The mode and stop stage only increase.
struct Directive {
  // The highest mode of any rank: a program that calls both MPI_Init and mc_run_ensemble is an ensemble.
  ProcessMode mode = ProcessMode::kUnknown;
  StopStage stop_stage = StopStage::kRunning;
  // Set with the stop stage, unless only this host stops, and the job may go on with another master.
  std::optional<JobOutcome> outcome;
  uint64_t takeover_count = 0;  // Of the supervisor's log. The outcome of a given-up log stops no host.
  bool operator==(const Directive&) const = default;
  METACOMM_FIELDS(mode, stop_stage, outcome, takeover_count)
};

}  // namespace metacomm
