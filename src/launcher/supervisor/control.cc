#include "launcher/supervisor/control.h"

#include <fmt/format.h>

#include <csignal>
#include <thread>

#include "base/quantity.h"
#include "ensemble/master/requested_steering.h"
#include "launcher/agent/agent_daemon.h"
#include "launcher/config/job_files.h"
#include "launcher/ownership/copy_confirmation.h"
#include "launcher/ownership/job_continuity.h"
#include "launcher/ownership/manual_restoration.h"
#include "launcher/ownership/output_directory.h"
#include "launcher/ownership/rejoin.h"
#include "launcher/ownership/run_selection.h"
#include "launcher/supervisor/status_reader.h"
#include "launcher/supervisor/supervisor.h"
#include "launcher/takeover/holder_directory.h"
#include "launcher/takeover/replica_session.h"
#include "liveness/liveness_timing.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// The master gets this long to cancel the job itself, so that its program can clean up.
constexpr Duration kMasterCancelTimeout = 3s;
constexpr Duration kStopCommandTimeout = 60s;
// A command waits this long beyond the time of two elections.
constexpr Duration kCommitTimeout = 10s;
// After this time, a command that no other holder could overrule is left in the queue.
constexpr Duration kSoleHolderTimeout = 2s;

bool IsRunning(const Path& directory) {
  return FindLockHolder(directory / kSupervisorLock) || FindLivePlan(directory);
}

// Whether no master will read a queue soon: the job is stopped, or its program has not yet called
// mc_run_ensemble in this launch, or that has returned.
bool LacksServingMaster(const Path& directory) {
  if (!IsRunning(directory)) return true;
  const JobState state = ReadJobStatus(directory).state;
  return HasEnded(state) || (state == JobState::kStarting && !ReadHolderState(directory).has_seen_master);
}

// The replicas of a copy are those of the original.
bool HasTakeover(const Path& directory) {
  return std::filesystem::exists(directory / kTakeoverFile) && !FindOriginalDirectory(directory);
}

// Defers the signals that would end a command while its entry is in a queue.
class DeferredSignals {
 public:
  DeferredSignals() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int number : kNumbers) sigaddset(&signals, number);
    pthread_sigmask(SIG_BLOCK, &signals, &previous_mask_);
  }
  DeferredSignals(const DeferredSignals&) = delete;
  ~DeferredSignals() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

  bool HasPendingSignal() const {
    sigset_t signals;
    sigpending(&signals);
    return std::ranges::any_of(kNumbers, [&](int number) {
      struct sigaction action{};
      sigaction(number, nullptr, &action);
      return sigismember(&signals, number) == 1 && sigismember(&previous_mask_, number) == 0 &&
             action.sa_handler != SIG_IGN;
    });
  }

 private:
  static constexpr std::array kNumbers = {SIGINT, SIGTERM, SIGHUP};
  sigset_t previous_mask_{};
};

// For the command `id` in the queue of an origin that no master reads. Returns true once a master on another
// host has committed it, or if the job is known to be stopped.
bool SubmitThroughReplicas(const Path& output_directory, uint64_t id, Duration timeout,
                           const DeferredSignals& signals) {
  ReplicaSession session(output_directory);
  const CommandTransfer transfer{ListReplicaCommands(output_directory), id};
  // The replicas may be those of its original. If it was moved instead, its next run reads its own queue.
  const bool may_be_copy = MayBeCopy(output_directory);
  if (session.HasActiveHolder()) {
    if (may_be_copy) return false;
    session.SendTransfer(transfer);
    WaitUntil(timeout, [&] {
      return signals.HasPendingSignal() || !session.SendTransfer({.awaited_id = id}) ||
             session.is_committed();
    });
    if (!session.is_committed()) session.SendTransfer({.awaited_id = id, .is_withdrawal = true});
    return session.is_committed();
  }
  if (!session.IsJobStopped() && !GetLogDirectory(output_directory).IsKnownLatest()) return false;
  if (may_be_copy || session.SendTransfer(transfer) || SendCommandsOverSsh(output_directory)) return true;
  WriteAll(
      STDERR_FILENO,
      "metacomm: warning: the log's other holders have not confirmed this change; it is queued here, and "
      "is lost if this directory is lost before the job runs\n");
  return true;
}

// The processes of a host that is cut off stop without the others.
void CheckJobHasStopped(const Path& directory) {
  const LogDirectory log = GetLogDirectory(directory);
  if (!HasTakeover(directory) || WaitUntil(kMasterCancelTimeout, [&] {
        return log.IsKnownLatest() || log.ReadCommittedSteering().is_cancelled ||
               ReplicaSession(directory).IsJobStopped();
      }))
    return;
  throw Error(ErrorCode::kSystem,
              "the job does not run on this host, but its replicas have not confirmed that it has stopped; "
              "cancel it on a replica's host");
}

// A removed output directory is restored from the replicas, unless they know that it has seen the run end.
void ReleaseRun(const Path& output_directory) {
  const LogDirectory log = GetLogDirectory(output_directory);
  if (!HasTakeover(output_directory) || !HasManualReplicas(output_directory))
    return ReleaseRunOverSsh(output_directory);
  if (!HasStartedRun(output_directory) || log.IsKnownLatest() || log.ReadCommittedSteering().is_cancelled)
    return;
  throw Error(
      ErrorCode::kSystem,
      "the job is not running, but no command reaches the stopped replicas of a manual site, which would "
      "restore this directory after its removal; to abandon the run, also remove `replicas` and `holders` "
      "from their hosts' directories");
}

}  // namespace

void CheckOutputDirectory(const Path& path) {
  if (!std::filesystem::exists(path / kJobDirectory / kJobFile)) {
    throw Error(ErrorCode::kInvalidArgument, path.string() + " is not the output directory of a job");
  }
}

void SubmitCommand(const Path& holder_directory, const SteeringCommand& command) {
  CheckOutputDirectory(holder_directory);
  const bool is_replica = ReadHolderState(holder_directory).IsReplica();
  // The next run begins in an output directory, and need not hear this holder.
  const Error refusal(
      ErrorCode::kInvalidArgument,
      holder_directory.string() +
          " is a replica's copy of a job that is not running; give this command in the output "
          "directory. If that is lost, restore it first with `metacomm run --adopt`");
  if (is_replica && !IsRunning(holder_directory)) throw Error(refusal);
  const bool has_takeover = HasTakeover(holder_directory);
  const DeferredSignals signals;
  const LogDirectory log = GetLogDirectory(holder_directory);
  const JobDescription job = ReadJobDescription(holder_directory / kJobDirectory);
  const Duration timeout = has_takeover
                               ? kCommitTimeout + 2 * LivenessTiming(job.reissue_timeout).holder_timeout
                               : kSoleHolderTimeout;
  const auto wait_for_commit = [&](const std::function<bool()>& is_committed) {
    return WaitUntil(timeout,
                     [&] {
                       return signals.HasPendingSignal() || is_committed() ||
                              LacksServingMaster(holder_directory);
                     }) &&
           !signals.HasPendingSignal();
  };
  // The master's agent commits a file's digest once a majority of the voters have the file.
  if (has_takeover && !wait_for_commit([&] {
        return std::ranges::includes(log.ReadCommittedSteering().file_digests, command.file_digests);
      })) {
    throw Error(
        ErrorCode::kSystem,
        fmt::format("the log's other holders have not stored {} within {}; repeat this command on the "
                    "master's host",
                    command.file_digests.begin()->first, FormatDuration(timeout)));
  }
  const uint64_t id = QueueCommand(holder_directory, command);
  // It is meant for a log that cannot commit, and for the next launch in this directory.
  if (command.kind == SteeringCommand::Kind::kRecover && !is_replica) return;
  const auto is_committed = [&] { return log.ReadCommittedSteering().command_ids.contains(id); };
  const bool is_in_time = wait_for_commit(is_committed);
  if (is_committed() || (!has_takeover && !is_replica)) return;
  // Only a launch in this directory needs its files.
  if (is_in_time && !is_replica &&
      (command.kind == SteeringCommand::Kind::kSetFiles ||
       SubmitThroughReplicas(holder_directory, id, timeout, signals)))
    return;
  // Otherwise it could undo a command that another holder confirms later.
  log.RemoveCommands([id](const SteeringCommand& queued) { return queued.id == id; });
  if (is_in_time && is_replica) throw Error(refusal);
  if (!is_replica && MayBeCopy(holder_directory)) {
    throw Error(
        ErrorCode::kSystem,
        holder_directory.string() +
            " was copied or moved, and its job may be running on a replica's host; give this command there");
  }
  throw Error(ErrorCode::kSystem,
              fmt::format("no master has committed this command within {}, so it may or may not take effect; "
                          "repeat it when `metacomm status` no longer shows a stalled or starting job, and "
                          "the replicas' hosts answer",
                          FormatDuration(timeout)));
}

void RequireKnownJobState(const Path& holder_directory, const JobStatus& status) {
  if (!MayRunElsewhere(holder_directory, status)) return;
  throw Error(
      ErrorCode::kSystem,
      fmt::format("this host has left the job, whose other hosts may still run units; repeat the "
                  "`metacomm run` command here, and then this one. `metacomm cancel {}` stops them at once",
                  holder_directory.string()));
}

void QueueLaunch(const Path& output_directory, bool accepts_changes, bool recomputes, bool adopts_run) {
  RemoveCancellations(output_directory);
  GetLogDirectory(output_directory).RemoveCommands([](const SteeringCommand& command) {
    return command.kind == SteeringCommand::Kind::kAdopt;
  });
  if (adopts_run) QueueCommand(output_directory, {SteeringCommand::Kind::kAdopt});
  QueueCommand(output_directory, {.kind = SteeringCommand::Kind::kLaunch,
                                  .value = accepts_changes ? GetUnixMicroseconds() : 0,
                                  .recomputes = recomputes});
}

bool CancelJob(const Path& output_directory) {
  // A launcher may be preparing the job.
  if (!WaitUntil(kStopCommandTimeout, [&] {
        return IsRunning(output_directory) || !FindLockHolder(output_directory / kLauncherLock);
      })) {
    throw Error(ErrorCode::kSystem,
                "`metacomm run` is still preparing the job; interrupt it, or repeat this command later");
  }
  CheckOutputDirectory(output_directory);
  // A replica that was started manually outlives a cancelled run.
  const auto has_stopped = [&] {
    const HolderState holder = ReadHolderState(output_directory);
    return !FindLockHolder(output_directory / kSupervisorLock) ||
           (holder.session == 0 && holder.IsStandby() && holder.outcome);
  };
  if (has_stopped()) {
    // Without replicas, the other hosts compute on until a supervisor tells them to stop.
    const bool has_orphaned_hosts = !HasTakeover(output_directory) &&
                                    MayHaveOrphanedHosts(output_directory) &&
                                    !FindOriginalDirectory(output_directory) && !MayBeCopy(output_directory);
    if (!FindLivePlan(output_directory) && !JoinLiveRun(output_directory) && !has_orphaned_hosts) {
      CheckJobHasStopped(output_directory);
      // Only the origin takes part in every launch.
      if (ReadHolderState(output_directory).IsReplica() && IsRunLiveElsewhere(output_directory)) {
        throw Error(ErrorCode::kSystem,
                    "the job runs without this host; cancel it on the host of its `metacomm run` command");
      }
      if (!ReadHolderState(output_directory).IsReplica() && !FindOriginalDirectory(output_directory) &&
          !MayBeCopy(output_directory))
        ReleaseRun(output_directory);
      return false;
    }
    if (const std::optional<LockHolder> owner = FindOwnerOnOtherHost(output_directory)) {
      throw Error(ErrorCode::kInvalidArgument, "the job has no supervisor; cancel it on host " + owner->host);
    }
    const bool is_orphaned = has_orphaned_hosts && !FindLivePlan(output_directory);
    if (is_orphaned) QueueCommand(output_directory, {SteeringCommand::Kind::kCancel});
    StartSupervisor(std::filesystem::canonical(output_directory));  // Only it can reach every agent.
    WaitUntil(is_orphaned ? kStopCommandTimeout : kMasterCancelTimeout,
              [&] { return !has_stopped() || (is_orphaned && !MayHaveOrphanedHosts(output_directory)); });
  }
  QueueCommand(output_directory, {SteeringCommand::Kind::kCancel});
  const bool is_mpi = ReadRunStatus(output_directory).mode == JobMode::kMpi;
  WaitUntil(is_mpi                                          ? 0s
            : ReadHolderState(output_directory).IsStandby() ? kStopCommandTimeout
                                                            : kMasterCancelTimeout,
            has_stopped);
  bool is_interrupted = false;
  const bool is_stopped = WaitUntil(kStopCommandTimeout, [&] {
    is_interrupted = is_interrupted || InterruptSupervisor(output_directory);
    return has_stopped();
  });
  if (!is_stopped) throw Error(ErrorCode::kSystem, "the job has not stopped; cancel it on the master's host");
  RemoveCancellations(output_directory);
  if (!is_mpi) CheckJobHasStopped(output_directory);
  return true;
}

}  // namespace metacomm
