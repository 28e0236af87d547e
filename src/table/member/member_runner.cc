#include "table/member/member_runner.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/files/process_lock.h"
#include "ensemble/worker/drain_signal.h"
#include "table/member/failure_message.h"
#include "table/member/input_use_watch.h"
#include "wire/result_batch.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;
using Kind = ExecutionOutcome::Kind;

constexpr Duration kStorageProbeInterval = 1s;
// A worker's attempts are observed until one succeeds, or this many have failed.
constexpr int kMaxObservedFailureCount = 4;
// If pinned files are written during this many attempts in a row, with this pause between them, and no
// attempt on the host has ever been undisturbed, the command writes them itself.
constexpr int kMaxDisturbedAttemptCount = 4;
constexpr Duration kDisturbedAttemptPause = 1s;
// SIGKILL has no known sender. A program that kills its own processes does so in this many attempts in a row.
constexpr int kOwnKillStreak = 3;
// A model that writes to its large input files makes each of them a private copy after one attempt.
constexpr int kMaxRepetitionCount = 16;
constexpr std::array<std::string_view, 4> kTemporaryVariables = {"TMPDIR", "TMP", "TEMP", "GFORTRAN_TMPDIR"};

// Omits the variables through which a command could join the job or read its secret, and those that name a
// directory of the worker.
std::vector<std::string> ListInheritedVariables() {
  std::vector<std::string> variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view name = std::string_view(*entry).substr(0, std::string_view(*entry).find('='));
    if (name == "METACOMM_RANK" || (!name.starts_with("METACOMM_") && name != "PWD" && name != "OLDPWD" &&
                                    std::ranges::count(kTemporaryVariables, name) == 0)) {
      variables.emplace_back(*entry);
    }
  }
  return variables;
}

// The kernel stamps files with this clock.
Duration GetFileTime() {
  timespec time{};
  clock_gettime(CLOCK_REALTIME_COARSE, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

MemberRunner::MemberRunner(MemberDefinition definition, Options options)
    : definition_(std::move(definition)),
      options_(std::move(options)),
      collector_(definition_, options_.site_name),
      stager_(definition_, options_.site_name, options_.working_directory,
              options_.cache ? &*options_.cache : nullptr, options_.revision_key),
      directories_(options_.scratch_root),
      storage_monitor_(directories_,
                       options_.cache ? options_.cache->directory() + "/storage-fault@" + GetHostName() : ""),
      command_runner_([this] { directories_.RemoveAll(); }) {
  SpawnRequest& process = command_.process;
  process.working_directory =
      options_.kept_directory.empty() ? directories_.scratch_path() : options_.kept_directory.string();
  process.environment = ListInheritedVariables();
  std::ranges::copy(options_.variables, std::back_inserter(process.environment));
  process.environment.push_back("METACOMM_SITE=" + options_.site_name);
  process.environment.push_back("PWD=" + process.working_directory);
  for (const std::string_view name : kTemporaryVariables) {
    if (name == "TMPDIR" || std::getenv(std::string(name).c_str()) != nullptr)
      process.environment.push_back(fmt::format("{}={}", name, directories_.temporary_path()));
  }
  common_variables_ = process.environment;
  if (options_.cache) {
    is_observing_ = true;
    writers_ = {fmt::format("{}/pinned/{:016x}-writers", options_.cache->directory(), options_.revision_key),
                options_.rank};
  }
  command_.timeout = definition_.timeout;
  command_.output_size_limit = collector_.NeedsStandardOutput() ? kMaxResultSize : 0;
  command_.overflow_path = directories_.private_path() + "/standard_output";
  command_.should_abort = [this] {
    storage_monitor_.SampleFreeSpace();
    return WasTerminatedFromOutside() || storage_monitor_.ProbeStorage(kStorageProbeInterval);
  };
  command_.get_monitor_interval = [this] { return storage_monitor_.GetSampleInterval(); };
}

void MemberRunner::PrepareHost() {
  try {
    stager_.StoreCommonFiles();
  } catch (const std::runtime_error& error) {
    LogMessage(error.what());
  }
}

ExecutionOutcome MemberRunner::RunMember(uint64_t unit_id, ByteView input, Bytes& output) {
  const size_t initial_size = output.size();
  const MemberInput member_input = UnpackMemberInput(definition_, input);
  if (!member_input.withholding_reason.empty()) return {Kind::kFailure, member_input.withholding_reason};
  const size_t component_count = pinned_files().observed_components().size();
  std::optional<ExecutionOutcome> result = refusal_;
  for (int count = 0; !result && count < kMaxRepetitionCount; ++count) {
    try {
      result = RunAttempt(unit_id, member_input, output);
    } catch (const ModifiedFileError& error) {
      // A failure would count against the worker, and the control unit's file may be modified too.
      result = {Kind::kRefusal, error.what()};
    } catch (const std::runtime_error& exception) {
      const auto* error = dynamic_cast<const Error*>(&exception);
      const bool is_invalid = error != nullptr && error->code() == ErrorCode::kInvalidArgument;
      storage_monitor_.ProbeStorage(0s);
      result = FindStorageFault().value_or(
          ExecutionOutcome{is_invalid ? Kind::kFailure : Kind::kHostFault, exception.what()});
    }
    if (!result || result->kind != Kind::kSuccess) output.resize(initial_size);
    // On a network file system, a file that is mapped cannot be removed.
    if (options_.kept_directory.empty()) outcome_ = {};
    directories_.ClearAttempt();
  }
  if (!result) result = {Kind::kInterruption, "input files were modified during each attempt"};
  result->has_new_code = pinned_files().observed_components().size() > component_count;
  return *std::move(result);
}

void MemberRunner::SetAttemptVariables(uint64_t unit_id) {
  std::vector<std::string>& environment = command_.process.environment;
  environment = common_variables_;
  environment.push_back(fmt::format("METACOMM_UNIT_ID={}", unit_id));
  environment.push_back(fmt::format("METACOMM_SEED={}", DeriveSeed(unit_id)));
}

Observation MemberRunner::DescribeObservation() const {
  Observation observation{.writers = writers_};
  for (const fs::path directory :
       {directories_.private_path(), directories_.temporary_path(), options_.cache.value().directory()})
    observation.private_prefixes.insert({directory / "", fs::weakly_canonical(directory) / ""});
  return observation;
}

std::optional<ExecutionOutcome> MemberRunner::RunAttempt(uint64_t unit_id, const MemberInput& input,
                                                         Bytes& output) {
  directories_.PrepareAttempt();
  if (!storage_monitor_.BeginAttempt()) return FindStorageFault();
  memory_kills_.BeginAttempt();
  if (!options_.kept_directory.empty()) fs::create_directories(options_.kept_directory);
  std::vector<std::string_view> cells;
  SplitPackedRow(AsText(input.packed_row), cells);
  METACOMM_CHECK(cells.size() == definition_.column_names.size());

  SpawnRequest& process = command_.process;
  ScratchDirectory scratch(process.working_directory, options_.cache ? &*options_.cache : nullptr);
  const std::vector<std::string> output_paths = collector_.ListPaths(unit_id, cells);
  for (const std::string& path : output_paths) scratch.ReserveOutput(path);
  MemberStager::CommandLine line = stager_.StageMember(unit_id, cells, input, scratch);
  process.executable = std::move(line.executable);
  process.arguments = std::move(line.arguments);
  line.executable_digest.resize(kExecutableDigestSize);
  SetAttemptVariables(unit_id);
  stager_.pinned_files().installed_code().BeginAttempt(directories_.private_path() + "/pinned", process);
  writers_.unit_id = unit_id;
  process.observation = is_observing_ ? std::optional(DescribeObservation()) : std::nullopt;
  std::optional<InputUseWatch> input_use;
  if (!is_input_use_shown_) input_use.emplace(scratch, process.arguments);
  attempt_start_time_ = GetFileTime();
  if (scratch.HasOnlyExecutable()) directories_.MarkStaged();

  ExecutionOutcome result = RunCommands({.unit_id = unit_id,
                                         .cells = cells,
                                         .scratch_path = process.working_directory,
                                         .executable = process.executable,
                                         .arguments = process.arguments,
                                         .executable_digest = line.executable_digest},
                                        scratch, output);
  if (WasTerminatedFromOutside()) return ExecutionOutcome{Kind::kInterruption, "the worker got SIGTERM"};
  if (result.kind != Kind::kSuccess) storage_monitor_.ProbeScratchDirectory();
  storage_monitor_.ProbeStorage(0s);
  if (std::optional<ExecutionOutcome> fault = FindStorageFault()) return fault;
  if (const auto path = FindContendedFile(outcome_.trace.overwritten_paths, writers_, attempt_start_time_)) {
    return refusal_.emplace(ExecutionOutcome{
        Kind::kRefusal, fmt::format("members run in one directory and overwrite each other's {}; stay in the "
                                    "scratch directory, and stage the model with --shared-input",
                                    *path)});
  }
  if (has_lost_privileges_ || scratch.HasModifiedLink()) return std::nullopt;
  if (result.kind == Kind::kSuccess) {
    kill_streak_ = has_killed_descendant_ ? std::min(kill_streak_ + 1, kOwnKillStreak) : 0;
    if (kill_streak_ > 0 && kill_streak_ < kOwnKillStreak) return std::nullopt;
  }
  if (input_use && result.kind == Kind::kSuccess) {
    const std::optional<std::string> problem = input_use->FindProblem(stager_.HasArgumentPlaceholders());
    if (problem) result = {Kind::kFailure, *problem};
    is_input_use_shown_ = !problem;
  }
  return CheckCode(std::move(result));
}

ExecutionOutcome MemberRunner::RefuseSharedBuild(const std::string& path) {
  return refusal_.emplace(ExecutionOutcome{
      Kind::kRefusal, fmt::format("members write the program {} and would run each other's version; build it "
                                  "before the run, or in the scratch directory or $TMPDIR",
                                  path)});
}

std::optional<ExecutionOutcome> MemberRunner::CheckCode(ExecutionOutcome result) {
  PinnedFiles& pinned = stager_.pinned_files();
  const InstalledCode& installed_code = pinned.installed_code();
  if (const std::string* path = installed_code.FindWrittenPath()) {
    if (pinned.HasUndisturbedAttempt()) return std::nullopt;
    if (++disturbed_attempt_count_ == kMaxDisturbedAttemptCount) return RefuseSharedBuild(*path);
    std::this_thread::sleep_for(kDisturbedAttemptPause);
    return std::nullopt;
  }
  disturbed_attempt_count_ = 0;
  if (result.kind == Kind::kSuccess && installed_code.FindChangedPath() == nullptr)
    pinned.RecordUndisturbedAttempt();
  if (const std::string* path = installed_code.FindChangedPath()) {
    const std::string change = *path + " has changed since the run started, and ";
    if (installed_code.WasChangedFileUsed())
      return ExecutionOutcome{Kind::kHostFault,
                              change + "the new version is in use; restore it, or restart the run"};
    if (result.kind == Kind::kFailure)
      return ExecutionOutcome{Kind::kHostFault, change + "its pinned copy fails: " + result.message};
  }
  if (const std::optional<std::string> path = pinned.CheckMemberBuilds(writers_))
    return RefuseSharedBuild(*path);
  const std::optional<Observation>& observation = command_.process.observation;
  if (!observation) return result;
  const bool is_settled =
      pinned.PinObservedCode(std::exchange(observed_code_, {}), *observation, attempt_start_time_);
  if (result.kind == Kind::kSuccess || ++observed_failure_count_ == kMaxObservedFailureCount)
    is_observing_ = false;
  return is_settled ? std::optional(std::move(result)) : std::nullopt;
}

std::optional<ExecutionOutcome> MemberRunner::FindStorageFault() {
  const std::optional<std::string> fault = storage_monitor_.FindFault();
  if (!fault) return std::nullopt;
  if (!storage_monitor_.IsAttemptOversized()) return ExecutionOutcome{Kind::kHostFault, *fault};
  return ExecutionOutcome{Kind::kFailure, "the member's own files filled its file system: " + *fault};
}

ExecutionOutcome MemberRunner::RunCommands(FinishedAttempt attempt, const ScratchDirectory& scratch,
                                           Bytes& output) {
  has_lost_privileges_ = has_killed_descendant_ = false;
  observed_code_ = {};
  outcome_ = command_runner_.ExecuteCommand(command_);
  if (outcome_.kind == CommandOutcome::Kind::kNotStarted)
    return DescribeStartFailure(command_.process.executable, outcome_.code);
  attempt.standard_output = AsText(outcome_.standard_output);

  FailureMessage message;
  Kind kind = Kind::kFailure;
  const auto is_output = std::bind_front(&ScratchDirectory::IsOutput, &scratch);
  // Returns whether the command has succeeded undisturbed, and otherwise describes how it ended.
  const auto check_outcome = [&](std::string_view prefix, const CommandOutcome& outcome) {
    has_lost_privileges_ = outcome.trace.has_lost_privileges;
    has_killed_descendant_ = has_killed_descendant_ || outcome.trace.has_killed_descendant;
    observed_code_.Merge(outcome.trace.code);
    if (has_lost_privileges_) return false;
    if (WasKilled(outcome) && memory_kills_.HasKilledProcess()) {
      message.SetSummary(fmt::format("{}killed for lack of memory", prefix));
    } else if (const std::optional<std::string> interruption = FindInterruption(outcome)) {
      kind = Kind::kInterruption;
      message.SetSummary(std::string(prefix) + *interruption, outcome.code > 128);
    } else if (!outcome.is_success()) {
      message.SetExitSummary(prefix, outcome, command_.timeout);
    } else if (const auto path = std::ranges::find_if(outcome.unfinished_paths, is_output);
               path != outcome.unfinished_paths.end()) {
      message.SetSummary(fmt::format(
          "{}the command ended while a background process was still writing {}; add `wait` to the script",
          prefix, fs::path(*path).filename().native()));
    } else {
      return true;
    }
    return false;
  };
  if (check_outcome("", outcome_)) {
    scratch.RemoveUnchangedOutputs();
    ExecutionOutcome collected = collector_.CollectOutputs(attempt, output);
    if (collected.kind == Kind::kFailure) {
      message.SetSummary(collected.message);
    } else if (collected.kind != Kind::kSuccess || definition_.check_command.empty()) {
      return collected;
    } else {
      const CommandOutcome check = RunCheckCommand();
      if (check.kind == CommandOutcome::Kind::kNotStarted) return DescribeStartFailure("/bin/sh", check.code);
      if (check_outcome("check command: ", check)) return collected;
      message.AddDiagnostics("output of the check command",
                             std::string(AsText(check.standard_output)).append(AsText(check.standard_error)));
    }
  }
  message.AddDiagnostics(FailureMessage::kStandardErrorTitle, AsText(outcome_.standard_error));
  for (const std::string& file : definition_.failure_files)
    message.AddDiagnosticFile(file, attempt.scratch_path / file);
  message.AddDiagnostics("standard output", attempt.standard_output);
  return {kind, message.Format()};
}

CommandOutcome MemberRunner::RunCheckCommand() {
  Command check = command_;
  check.process.executable = "/bin/sh";
  check.process.arguments = {"sh", "-c", definition_.check_command};
  check.output_size_limit = 0;
  if (!outcome_.standard_output.empty()) {
    check.process.input_path = command_.overflow_path;
    if (!fs::exists(command_.overflow_path))
      WriteNewFile(command_.overflow_path, outcome_.standard_output, false);
  }
  return command_runner_.ExecuteCommand(check);
}

}  // namespace metacomm
