#include "launcher/ownership/run_selection.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/checksum.h"
#include "base/system/executable.h"
#include "launcher/config/job_files.h"
#include "launcher/ownership/manual_restoration.h"
#include "launcher/plan/launch_plan.h"
#include "result_log/reader/result_reader.h"
#include "result_log/storage/log_directory.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

// A run whose output directory was just removed ends well within these times. It must not be joined, and must
// not cause a refusal.
constexpr Duration kJoinDelay = 3s;
constexpr Duration kRefusalDelay = 5s;
constexpr Duration kReplicaTimeout = 60s;

std::optional<RunIdentity> FindStoredRun(const Path& output_directory, uint64_t job_id) {
  if (const auto file = ReadRunFile(output_directory)) return file->run;
  if (HasLog(output_directory)) {
    const auto promise =
        LogDirectory(GetPosixFileSystem(), output_directory / kResultLogDirectory).ReadPromise();
    return RunIdentity{promise ? promise->run_id : ResultReader(output_directory).state().run_id};
  }
  // Release 0.1.0 wrote no run file, and its run id is the job id.
  if (std::filesystem::exists(output_directory / kRunDirectory / "supervisor.lock"))
    return RunIdentity{job_id};
  return std::nullopt;
}

class RunSelector {
 public:
  RunSelector(const Path& output_directory, const RunRequest& request)
      : output_directory_(output_directory),
        request_(request),
        context_{.job = ReadJobDescription(output_directory / kJobDirectory),
                 .secret = ReadFile(output_directory / kJobDirectory / kSecretFile),
                 .host = GetHostName()},
        command_digest_(ComputeCommandDigest(request.master_command)),
        stored_run_(FindStoredRun(output_directory, context_.job.job_id)) {}

  RunIdentity SelectIdentity() const {
    const RunIdentity run{SelectRunId(), command_digest_};
    WriteRunFile(output_directory_, {context_.job.job_id, run});
    return run;
  }

 private:
  bool HasSameCommand(const RunIdentity& run) const {
    return run.command_digest == command_digest_ || run.command_digest == 0;
  }

  uint64_t SelectRunId() const {
    const LogDirectory log(GetPosixFileSystem(), output_directory_ / kResultLogDirectory);
    if (stored_run_ && stored_run_->id != 0 && HasStartedRun(output_directory_)) return stored_run_->id;
    const std::optional<RunIdentity> live_run = FindRunToJoin();
    if (live_run && stored_run_ && live_run->id == stored_run_->id) return live_run->id;
    const std::optional<uint64_t> run_id = live_run              ? live_run->id
                                           : request_.adopts_run ? FindRunToAdopt()
                                                                 : FindRunToRestore();
    if (run_id) {
      // A master of the provisional run may have made a promise.
      if (!HasLog(output_directory_)) log.RemovePromise();
      log.RemoveLatestMarker();
      return *run_id;
    }
    // The log was never written, but the gateways and replicas of a manual site may serve that run already.
    if (stored_run_ && stored_run_->id != 0 && HasSameCommand(*stored_run_)) return stored_run_->id;
    log.CreateLatestMarker();
    return GenerateRandomNumber() | 1;
  }

  std::optional<RunIdentity> FindRunToJoin() const {
    if (!request_.may_share_job) return std::nullopt;
    for (const TimePoint start_time = GetMonotonicTime();; std::this_thread::sleep_for(100ms)) {
      const std::vector<ServiceAnswer> answers = ProbeServices(context_);
      const auto live =
          std::ranges::find_if(answers, [](const auto& answer) { return answer.peer.run.id != 0; });
      if (live == answers.end()) return std::nullopt;
      const RunIdentity& run = live->peer.run;
      const bool may_join = request_.adopts_run || HasSameCommand(run);
      const bool is_own = stored_run_ && stored_run_->id == run.id;
      const Duration elapsed = GetMonotonicTime() - start_time;
      if (may_join && (is_own || elapsed > kJoinDelay)) return run;
      if (elapsed < kRefusalDelay) continue;
      throw Error(
          ErrorCode::kInvalidArgument,
          fmt::format("run {:016x} of this job directory is live on host {}, and has another program or "
                      "other arguments; stop its processes, or use other ports",
                      run.id, live->peer.host));
    }
  }

  // RestoreRun has asked the replicas that are reached with ssh, and RunOffer asks those that start later.
  std::optional<uint64_t> FindRunToRestore() const {
    if (!request_.may_share_job || !HasManualReplicas(output_directory_)) return std::nullopt;
    const std::vector<ServiceAnswer> answers = ProbeServices(context_);
    const std::optional<RunIdentity> run =
        FindAwaitingRun(answers, output_directory_, request_.master_command);
    if (!run || !HaveVotersAnswered(answers, context_.job)) return std::nullopt;
    if (request_.accepts_changes) ThrowChangedRestoration(output_directory_);
    AnnounceRestoration(output_directory_);
    return run->id;
  }

  std::vector<StoredRun> AskManualReplicas() const {
    for (const TimePoint deadline = GetMonotonicTime() + kReplicaTimeout; GetMonotonicTime() < deadline;
         std::this_thread::sleep_for(100ms)) {
      const std::vector<ServiceAnswer> answers = ProbeServices(context_);
      if (!HaveVotersAnswered(answers, context_.job)) continue;
      std::vector<StoredRun> runs;
      for (const ServiceAnswer& answer : answers)
        std::ranges::transform(answer.runs, std::back_inserter(runs), &ReplicaRun::stored);
      return runs;
    }
    throw Error(ErrorCode::kInvalidArgument,
                "--adopt needs both replicas; start them, and repeat the command");
  }

  // The latest run with this command, or else the latest one.
  uint64_t FindRunToAdopt() const {
    // RestoreRun has asked those that are reached with ssh.
    const Config& config = request_.config;
    if (config.sites[config.master_site].launcher != LauncherKind::kManual) ThrowMissingRun();
    const std::vector<StoredRun> runs = AskManualReplicas();
    const auto best = std::ranges::max_element(runs, {}, [this](const StoredRun& stored) {
      return std::tuple(stored_run_ && stored_run_->id == stored.run.id, HasSameCommand(stored.run),
                        stored.epoch);
    });
    if (best == runs.end()) ThrowMissingRun();
    return best->run.id;
  }

  const Path& output_directory_;
  const RunRequest& request_;
  const ProcessContext context_;
  const uint64_t command_digest_;
  const std::optional<RunIdentity> stored_run_;
};

}  // namespace

uint64_t ComputeCommandDigest(const CommandLine& command) {
  const auto path = command.front() == kMetacommCommand ? std::nullopt : FindExecutable(command.front());
  const std::string executable = path && access(path->c_str(), R_OK) == 0 ? ReadFile(*path) : "";
  const CommandLine arguments(command.begin() + 1, command.end());
  return ComputeChecksum(Serialize(arguments), ComputeChecksum(AsBytes(executable))) | 1;
}

bool HasLog(const Path& output_directory) {
  return !ListSegments(GetPosixFileSystem(), output_directory / kResultLogDirectory, ".log").empty();
}

bool HasStartedRun(const Path& output_directory) {
  const LogDirectory log(GetPosixFileSystem(), output_directory / kResultLogDirectory);
  // A new run has the marker until its first commit.
  return HasLog(output_directory) || log.ReadCommitPoint().position != 0 ||
         (ReadRunFile(output_directory) && !log.HasLatestMarker());
}

void ThrowMissingRun() {
  throw Error(ErrorCode::kInvalidArgument,
              "--adopt found no run of this job directory on the replicas; omit it to start a new run");
}

// The argument of a table run is a checksum, which also covers the times of files. Its master compares the
// tables.
bool IsOtherExperiment(const CommandLine& held_command, const CommandLine& command) {
  if (held_command.empty() ||
      (held_command.front() == kMetacommCommand && command.front() == kMetacommCommand))
    return false;
  return !std::ranges::equal(std::span(held_command).subspan(1), std::span(command).subspan(1));
}

void AnnounceRestoration(const Path& output_directory) {
  LogMessage(
      fmt::format("{} is restored from the replicas, which have results of its run; to begin a new run "
                  "instead, use `metacomm cancel` on it, and then remove it",
                  output_directory.string()));
}

void ThrowChangedRestoration(const Path& output_directory) {
  throw Error(
      ErrorCode::kInvalidArgument,
      fmt::format("the replicas have results of an earlier run in {}, which --accept-changes or --recompute "
                  "would change; add --adopt to continue that run, or use another --output",
                  output_directory.string()));
}

RunIdentity SelectRun(const Path& output_directory, const RunRequest& request) {
  return RunSelector(output_directory, request).SelectIdentity();
}

}  // namespace metacomm
