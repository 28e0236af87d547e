#include "table/member/member_runner.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/process_lock.h"
#include "ensemble/worker/drain_signal.h"
#include "table/member/failure_message.h"
#include "wire/result_batch.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;
using Kind = ExecutionOutcome::Kind;

constexpr Duration kStorageProbeInterval = 1s;
// A worker's attempts are observed until one succeeds, or this many have failed.
constexpr int kMaxObservedFailureCount = 4;
// An observed attempt is sampled at intervals of this fraction of its age.
constexpr int kObservationIntervalDivisor = 20;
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
  command_.timeout = definition_.timeout;
  command_.output_size_limit = collector_.NeedsStandardOutput() ? kMaxResultSize : 0;
  command_.overflow_path = directories_.private_path() + "/standard_output";
  command_.should_abort = [this] {
    if (observed_code_) SampleDescendants(*observed_code_);
    storage_monitor_.SampleFreeSpace();
    return WasTerminatedFromOutside() || storage_monitor_.ProbeStorage(kStorageProbeInterval);
  };
  command_.get_monitor_interval = [this] {
    const Duration interval = storage_monitor_.GetSampleInterval();
    const Duration age = GetMonotonicTime() - attempt_start_time_;
    return observed_code_ ? std::min(interval, 1ms + age / kObservationIntervalDivisor) : interval;
  };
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
  std::optional<ExecutionOutcome> result;
  for (int count = 0; !result && count < kMaxRepetitionCount; ++count) {
    try {
      result = RunAttempt(unit_id, member_input, output);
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
  return result.value_or(
      ExecutionOutcome{Kind::kInterruption, "input files were modified during each attempt"});
}

void MemberRunner::SetAttemptVariables(uint64_t unit_id) {
  std::vector<std::string>& environment = command_.process.environment;
  environment = common_variables_;
  environment.push_back(fmt::format("METACOMM_UNIT_ID={}", unit_id));
  environment.push_back(fmt::format("METACOMM_SEED={}", DeriveSeed(unit_id)));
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
  InstalledCode& installed_code = stager_.pinned_files().installed_code();
  installed_code.BeginAttempt(directories_.private_path() + "/pinned", process);
  attempt_start_time_ = GetMonotonicTime();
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
  if (has_lost_privileges_ || scratch.HasModifiedLink() || installed_code.HasChangedDuringAttempt())
    return std::nullopt;
  if (const std::string* path = installed_code.FindChangedPath()) {
    const std::string change = *path + " has changed since the run started, and ";
    if (installed_code.WasChangedFileOpened())
      return ExecutionOutcome{Kind::kHostFault,
                              change + "the new version is in use; restore it, or restart the run"};
    if (result.kind == Kind::kFailure)
      return ExecutionOutcome{Kind::kHostFault, change + "its pinned copy fails: " + result.message};
  }
  if (observed_code_) {
    const bool is_doubtful = stager_.pinned_files().PinObservedCode(
        std::exchange(*observed_code_, {}), {directories_.private_path(), directories_.temporary_path()});
    has_observed_code_ = true;
    if (result.kind == Kind::kSuccess || ++observed_failure_count_ == kMaxObservedFailureCount)
      observed_code_.reset();
    if (is_doubtful) return std::nullopt;
  }
  return result;
}

std::optional<ExecutionOutcome> MemberRunner::FindStorageFault() {
  const std::optional<std::string> fault = storage_monitor_.FindFault();
  if (!fault) return std::nullopt;
  if (!storage_monitor_.IsAttemptOversized()) return ExecutionOutcome{Kind::kHostFault, *fault};
  return ExecutionOutcome{Kind::kFailure, "the member's own files filled its file system: " + *fault};
}

ExecutionOutcome MemberRunner::RunCommands(FinishedAttempt attempt, const ScratchDirectory& scratch,
                                           Bytes& output) {
  has_lost_privileges_ = false;
  outcome_ = command_runner_.ExecuteCommand(command_);
  if (outcome_.kind == CommandOutcome::Kind::kNotStarted)
    return DescribeStartFailure(command_.process.executable, outcome_.code);
  attempt.standard_output = AsText(outcome_.standard_output);

  FailureMessage message;
  Kind kind = Kind::kFailure;
  // Returns whether the command has succeeded undisturbed, and otherwise describes how it ended.
  const auto check_outcome = [&](std::string_view prefix, const CommandOutcome& outcome) {
    has_lost_privileges_ = outcome.trace.has_lost_privileges;
    if (has_lost_privileges_) return false;
    if (WasKilled(outcome) && memory_kills_.HasKilledProcess()) {
      message.SetSummary(fmt::format("{}killed for lack of memory", prefix));
    } else if (const std::optional<std::string> interruption = FindInterruption(outcome)) {
      kind = Kind::kInterruption;
      message.SetSummary(std::string(prefix) + *interruption, outcome.code > 128);
    } else if (!outcome.is_success()) {
      message.SetExitSummary(prefix, outcome, command_.timeout);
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
