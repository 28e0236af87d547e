#include "table/member/member_runner.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/files/process_lock.h"
#include "ensemble/observer/observer.h"
#include "ensemble/observer/srun_refusal.h"
#include "ensemble/worker/drain_signal.h"
#include "ensemble/worker/resources/unit_resources.h"
#include "table/member/failure_message.h"
#include "table/member/input_use.h"
#include "table/member/table_resume.h"
#include "table/output/file_set.h"
#include "table/output/producer_abi.h"
#include "wire/result_batch.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;
using Kind = ExecutionOutcome::Kind;

constexpr Duration kStorageProbeInterval = 1s;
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

size_t CountMemberNodes() {
  return UnitResources::Find() != nullptr ? UnitResources::Find()->GetNodeCount() : 1;
}

}  // namespace

MemberRunner::MemberRunner(MemberDefinition definition, Options options)
    : definition_(std::move(definition)),
      options_(std::move(options)),
      collector_(definition_, options_.site_name),
      directories_(options_.scratch_root),
      stager_(definition_, directories_,
              {options_.site_name, options_.working_directory, options_.scratch_root,
               options_.cache ? &*options_.cache : nullptr, options_.table_directory, options_.revision_key}),
      storage_monitor_(directories_,
                       options_.cache ? options_.cache->directory() + "/storage-fault@" + GetHostName() : ""),
      command_runner_([this] {
        directories_.RemoveAll();
        directories_.ReleaseSharedDirectories();
      }) {
  ApplyDirectories();
  DeclarePrivateDirectories();
  command_.timeout = definition_.timeout;
  command_.output_size_limit = collector_.NeedsStandardOutput() ? kMaxResultSize : 0;
  command_.overflow_path = directories_.private_path() + "/standard_output";
  command_.should_abort = [this] { return ShouldAbortCommand(); };
  command_.get_monitor_interval = [this] {
    return std::min(storage_monitor_.GetSampleInterval(),
                    checkpoints_ ? checkpoints_->GetPollInterval() : Duration::max());
  };
}

void MemberRunner::DeclarePrivateDirectories() {
  static std::mutex mutex;
  static std::string declared_path;
  const std::scoped_lock lock(mutex);
  if (std::exchange(declared_path, directories_.private_path()) == directories_.private_path()) return;
  std::vector<std::string> paths;
  for (const fs::path directory : {directories_.private_path(), directories_.temporary_root()})
    paths.insert(paths.end(), {directory / "", fs::weakly_canonical(directory) / ""});
  Observer::GetInstance().SetPrivateDirectories(paths);
}

void MemberRunner::ApplyDirectories() {
  SpawnRequest& process = command_.process;
  process.working_directory =
      options_.kept_directory.empty() ? directories_.scratch_path() : options_.kept_directory.string();
  process.environment = ListInheritedVariables();
  for (const std::string& variable : options_.variables) {
    const std::string prefix = variable.substr(0, variable.find('=') + 1);
    std::erase_if(process.environment, [&](const std::string& entry) { return entry.starts_with(prefix); });
    process.environment.push_back(variable);
  }
  process.environment.push_back("METACOMM_SITE=" + options_.site_name);
  process.environment.push_back("PWD=" + process.working_directory);
  for (const std::string_view name : kTemporaryVariables) {
    if (name == "TMPDIR" || std::getenv(std::string(name).c_str()) != nullptr)
      process.environment.push_back(fmt::format("{}={}", name, directories_.temporary_path()));
  }
  common_variables_ = process.environment;
  scratch_prefix_ = fs::weakly_canonical(process.working_directory) / "";
}

bool MemberRunner::ShouldAbortCommand() {
  storage_monitor_.SampleFreeSpace();
  if (storage_monitor_.ProbeStorage(kStorageProbeInterval)) return true;
  return checkpoints_ ? checkpoints_->FindRefusal() || checkpoints_->PollMember()
                      : WasTerminatedFromOutside();
}

void MemberRunner::WatchCheckpoints(const ScratchDirectory& scratch, const MemberStager::CommandLine& line) {
  CheckpointSession* session = CheckpointSession::Find();
  if (session == nullptr || options_.checkpoint.patterns.empty()) return;
  // Many models ignore a write that fails for lack of space.
  const auto is_attempt_intact = [this, &scratch] {
    return !storage_monitor_.ProbeStorage(0s) && !storage_monitor_.FindFault() &&
           scratch.ListModifiedFiles(WasObserved()).empty() &&
           !FindFailedWrite(command_runner_.ReadStandardError());
  };
  // A resume may replace these without a revision, if no saved result has used them.
  std::string identity =
      line.executable_digest.empty() ? command_.process.executable : line.executable_digest;
  for (const auto* files : {&definition_.shared_inputs, &command_files().staged}) {
    for (const InputFile& file : *files) identity += file.target + file.sha256;
  }
  std::map<std::string, uint64_t> cell_digests;
  for (const auto& [target, file] : line.cell_files) cell_digests[target] = file.digest;
  session->inputs().SetStagedFiles(std::move(cell_digests));
  command_.process.checkpoint_signal = options_.checkpoint.signal_number;
  checkpoints_.emplace(*session, options_.checkpoint, scratch, identity, is_attempt_intact);
}

void MemberRunner::PrepareHost() {
  try {
    // The job may end, and kill this worker, while it copies inputs to the scratch file system.
    if (!definition_.scratch_directory.empty()) command_runner_.StartReaper();
    stager_.StoreCommonFiles();
    if (const auto& installed = command_files().installed;
        !installed.empty() && options_.cache && !Observer::GetInstance().is_active())
      pinned_executable_.emplace(fs::path(installed.front().file.source_path).lexically_normal(),
                                 installed.front().file.sha256, options_.table_directory);
  } catch (const std::runtime_error& error) {
    LogMessage(error.what());
  }
}

ExecutionOutcome MemberRunner::RunMember(uint64_t unit_id, ByteView input, Bytes& output) {
  return RunMember(unit_id, UnpackMemberInput(definition_, input), output);
}

ExecutionOutcome MemberRunner::RunMember(uint64_t unit_id, const LinkedMemberInput& input, Bytes& output) {
  const size_t initial_size = output.size();
  if (!input.withholding_reason.empty()) return {Kind::kFailure, input.withholding_reason};
  DeclarePrivateDirectories();
  std::optional<ExecutionOutcome> result;
  for (int count = 0; !result && count < kMaxRepetitionCount; ++count) {
    Observer::GetInstance().BeginAttempt(unit_id);
    report_ = {};
    try {
      result = RunAttempt(input.row_index.value_or(unit_id), input, output);
    } catch (const ModifiedFileError& error) {
      // A failure would count against the worker, and the canary's file may be modified too.
      result = {Kind::kRefusal, error.what()};
    } catch (const std::runtime_error& exception) {
      const auto* error = dynamic_cast<const Error*>(&exception);
      const bool is_invalid = error != nullptr && error->code() == ErrorCode::kInvalidArgument;
      storage_monitor_.ProbeStorage(0s);
      result = FindStorageFault().value_or(
          ExecutionOutcome{is_invalid ? Kind::kFailure : Kind::kHostFault, exception.what()});
    }
    if (!result && checkpoints_) CheckpointSession::Find()->RestartAttempt();
    checkpoints_.reset();
    if (!result || result->kind != Kind::kSuccess) output.resize(initial_size);
    const bool was_killed = outcome_.has_killed_descendants || WasKilled(outcome_);
    // On a network file system, a file that is mapped cannot be removed.
    if (options_.kept_directory.empty()) outcome_ = {};
    if (!result && !options_.kept_directory.empty()) fs::remove_all(options_.kept_directory);
    directories_.ClearAttempt(result && (result->kind == Kind::kSuccess || result->kind == Kind::kFailure));
    if (was_killed) {
      directories_.RenewPaths();
      ApplyDirectories();
    }
  }
  if (!result) result = {Kind::kInterruption, "input files were modified during each attempt"};
  result->observation = std::move(report_);
  return *std::move(result);
}

void MemberRunner::SetAttemptVariables(uint64_t unit_id) {
  std::vector<std::string>& environment = command_.process.environment;
  environment = common_variables_;
  if (const UnitResources* resources = UnitResources::Find()) {
    Variables variables = resources->variables();
    if (const std::string directory = resources->GetCommandDirectory(); !directory.empty())
      variables["PATH"] = fmt::format("{}:{}", directory, GetEnvironmentVariable("PATH"));
    std::erase_if(environment, [&](const std::string& entry) {
      return variables.contains(entry.substr(0, entry.find('=')));
    });
    for (const auto& [name, value] : variables) environment.push_back(fmt::format("{}={}", name, value));
  }
  environment.push_back(fmt::format("METACOMM_UNIT_ID={}", unit_id));
  environment.push_back(fmt::format("METACOMM_SEED={}", DeriveSeed(unit_id)));
}

std::optional<ExecutionOutcome> MemberRunner::RunAttempt(uint64_t unit_id, const LinkedMemberInput& input,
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
  if (keeps_output_links_) scratch.KeepOutputLinks();
  const std::vector<std::string> output_paths = collector_.ListPaths(unit_id, cells);
  for (const std::string& path : output_paths) scratch.ReserveOutput(path);
  for (const auto& [path, declaration] : collector_.ListValuePaths(unit_id, cells))
    scratch.MarkValueOutput(path, declaration);
  MemberStager::CommandLine line =
      stager_.StageMember(unit_id, cells, input, scratch,
                          options_.kept_directory.empty() ? &directories_.retained_tree() : nullptr);
  process.executable = std::move(line.executable);
  process.arguments = std::move(line.arguments);
  if (process.executable.ends_with("/srun") && UnitResources::Find() != nullptr) {
    if (const std::optional<std::string> refusal = FindSrunRefusal(process.arguments, CountMemberNodes()))
      return ExecutionOutcome{Kind::kFailure, *refusal};
  }
  WatchCheckpoints(scratch, line);
  if (!checkpoints_ || !checkpoints_->is_restored())
    Observer::GetInstance().WatchOldOutputs(scratch.ListOldOutputs());
  line.executable_digest.resize(kExecutableDigestSize);
  SetAttemptVariables(unit_id);
  if (pinned_executable_) pinned_executable_->BeginAttempt(directories_.private_path() + "/pinned", process);
  // With nothing else to write to, any write changes the time of the directory.
  if (!checkpoints_ && scratch.HasOnlyFile(fs::path(process.executable).lexically_normal()))
    directories_.MarkStaged();

  ExecutionOutcome result = RunCommands({.unit_id = unit_id,
                                         .cells = cells,
                                         .scratch_path = process.working_directory,
                                         .executable = process.executable,
                                         .arguments = process.arguments,
                                         .executable_digest = line.executable_digest},
                                        scratch, output);
  if (checkpoints_ && FindFailedWrite(AsText(outcome_.standard_error))) {
    // A buffer may have delayed the message until after a checkpoint.
    if (checkpoints_->has_saved()) CheckpointSession::Find()->RestartAttempt();
  } else if (checkpoints_ && (result.kind == Kind::kInterruption || result.kind == Kind::kPreemption ||
                              WasTerminatedFromOutside())) {
    checkpoints_->SaveFinalCheckpoint(outcome_);
  } else if (checkpoints_ && result.kind == Kind::kSuccess) {
    checkpoints_->CheckCommitUse();
  }
  // The worker has read the outputs, and is not traced.
  if (const auto paths =
          result.kind == Kind::kSuccess ? ListExternalOutputs(output_paths) : std::vector<std::string>();
      !paths.empty())
    Observer::GetInstance().TakeSnapshot(paths);
  report_ = Observer::GetInstance().TakeReport();
  report_.conflict = collector_.TakeConflict().value_or(report_.conflict);
  if (checkpoints_) report_.conflict = checkpoints_->FindRefusal().value_or(report_.conflict);
  if (WasTerminatedFromOutside()) return ExecutionOutcome{Kind::kInterruption, "the worker got SIGTERM"};
  if (result.kind != Kind::kSuccess) storage_monitor_.ProbeScratchDirectory();
  storage_monitor_.ProbeStorage(0s);
  if (std::optional<ExecutionOutcome> fault = FindStorageFault()) return fault;
  if (!report_.conflict.empty() || !report_.unobservable_reason.empty()) return result;
  if (const std::vector<std::string> targets = scratch.ListModifiedFiles(WasObserved()); !targets.empty()) {
    for (const std::string& target : targets) stager_.StopSharing(target);
    return std::nullopt;
  }
  if (result.kind == Kind::kFailure && outcome_.is_success() && scratch.NeedsOutputLinks()) {
    keeps_output_links_ = true;
    return std::nullopt;
  }
  // The probes have shown that the member's own directories have space again.
  if (result.kind == Kind::kSuccess && !report_.storage_fault.empty()) {
    const bool is_private =
        report_.storage_fault.find(fs::path(directories_.private_path()).filename()) != std::string::npos;
    return ExecutionOutcome{is_private ? Kind::kInterruption : Kind::kHostFault, report_.storage_fault};
  }
  for (const std::string& target : scratch.ListExtendedOutputs(report_.output_appends)) {
    if (result.kind == Kind::kSuccess && !report_.private_overwrites.contains(scratch_prefix_ + target))
      result = {Kind::kFailure, fmt::format("the model has appended to the old {0}, which is staged because "
                                            "a link or a wildcard names it; remove that "
                                            "file, or add --input FILE:{0} if the output must begin with it",
                                            target)};
  }
  if (const auto target = scratch.FindMissedInput(report_.output_appends, WasObserved());
      target && result.kind == Kind::kSuccess) {
    result = {Kind::kFailure,
              fmt::format("the model may need {0}, which it has not got from its input directory, because "
                          "it is an output; remove that file if it is old, or add --input FILE:{0}",
                          *target)};
  }
  if (result.kind == Kind::kSuccess) CheckInputUse(scratch, line, result);
  if (pinned_executable_ && pinned_executable_->HasChangedDuringAttempt()) {
    if (pinned_executable_->HasCopy()) return std::nullopt;
    report_.conflict =
        process.executable +
        " has changed since the start of the run, and the site's directory had no "
        "space for a copy. Restore the old build and repeat the command, or add --accept-changes";
  }
  return result;
}

bool MemberRunner::WasObserved() const {
  return Observer::GetInstance().is_active() && CountMemberNodes() == 1 &&
         std::ranges::count(report_.files, ObservedFile::Kind::kUnobserved, &ObservedFile::kind) == 0;
}

std::vector<std::string> MemberRunner::ListExternalOutputs(const std::vector<std::string>& patterns) const {
  std::vector<std::string> paths;
  for (const std::string& pattern : patterns) {
    for (const std::string& target : ListMatchingFiles(scratch_prefix_, pattern)) {
      if (std::error_code error;
          !fs::canonical(scratch_prefix_ + target, error).native().starts_with(scratch_prefix_))
        paths.push_back(scratch_prefix_ + target);
    }
  }
  return paths;
}

void MemberRunner::CheckInputUse(const ScratchDirectory& scratch, const MemberStager::CommandLine& line,
                                 ExecutionOutcome& result) {
  // Only an earlier attempt may have read a file.
  const bool is_observed = WasObserved() && !(checkpoints_ && checkpoints_->is_restored());
  const InputUse use(scratch, scratch_prefix_, report_);
  if (is_observed) {
    // A row may select a run that needs none of the member's own files.
    const auto problem = use.FindWrongTarget(command_.process.arguments,
                                             stager_.HasArgumentPlaceholders() || has_read_own_file_);
    if (problem) result = {Kind::kFailure, *problem};
    has_read_own_file_ |= !problem;
  }
  // Returns whether the file is an input. A link that no observed path has may still have been resolved, as
  // by realpath.
  const auto report_file = [&](const std::string& target, const ObservedFile& file) {
    const std::string destination = scratch.ResolveTarget(target);
    if (scratch.own_files().contains(destination) || !scratch.files().contains(destination) ||
        (is_observed &&
         (!use.WasRead(destination) || (report_.private_overwrites.contains(scratch_prefix_ + destination) &&
                                        scratch.IsOutput(scratch_prefix_ + destination)))))
      return false;
    const bool is_input = !is_observed || use.WasRead(target);
    report_.files.push_back(
        is_input ? file : ObservedFile{ObservedFile::Kind::kListing, file.path + " (link)", file.digest});
    return is_input;
  };
  const size_t observed_count = report_.files.size();
  for (const auto& [target, file] : line.cell_files) {
    if (is_observed && report_.private_overwrites.contains(scratch_prefix_ + target)) continue;
    if (report_file(target, file) && line.modified_targets.contains(target))
      result = {Kind::kRefusal, DescribeModifiedCellFile(target)};
  }
  Observer::GetInstance().AppendFullDigests(report_.files, observed_count);
  for (const auto* files : {&definition_.shared_inputs, &command_files().staged}) {
    for (const InputFile& file : *files) {
      // Most members read few of many files.
      if (!is_observed || scratch.IsBehindLink(file.target) || use.WasRead(file.target))
        report_file(file.target, DescribeStagedFile(file, files == &definition_.shared_inputs));
    }
  }
  // A member may list its directory, or test for a file.
  if (const ObservedFile names = DescribeStagedListing(); names.digest != 0) report_.files.push_back(names);
}

ObservedFile MemberRunner::DescribeStagedListing() const {
  ObservedFile names{
      Observer::GetInstance().is_active() ? ObservedFile::Kind::kListing : ObservedFile::Kind::kStaged,
      kStagedListingPath};
  for (const auto* files : {&definition_.shared_inputs, &command_files().staged}) {
    for (const InputFile& file : *files) {
      if (file.target.find("__pycache__/") == std::string::npos) names.digest += ComputePathKey(file.target);
    }
  }
  return names;
}

Abi MemberRunner::FindCommandAbi() const {
  if (const auto abi = definition_.output_abis.find(options_.site_name); abi != definition_.output_abis.end())
    return ParseAbi(abi->second);
  // The program may be a shared input, which the working directory lacks.
  const auto get_path = [&](const std::string& word) {
    const InputFile* file = definition_.FindInputFile(word);
    if (file == nullptr || !options_.cache) return word;
    const auto read_contents = [](const InputFile& inline_file, uint64_t offset,
                                  const BlockConsumer& consume) {
      consume(inline_file.contents.view().subspan(offset));
    };
    return (file->is_inline() ? FileCache(options_.cache->directory(), read_contents) : *options_.cache)
        .StoreFile(*file);
  };
  std::vector<std::string> arguments;
  std::ranges::transform(command_files().program, std::back_inserter(arguments), get_path);
  std::ranges::transform(std::span(definition_.command).subspan(1), std::back_inserter(arguments), get_path);
  return FindProducerAbi(options_.working_directory, get_path(command_files().executable), arguments);
}

std::optional<ExecutionOutcome> MemberRunner::FindStorageFault() {
  const std::optional<std::string> fault = storage_monitor_.FindFault();
  if (!fault) return std::nullopt;
  if (!storage_monitor_.IsAttemptOversized()) return ExecutionOutcome{Kind::kHostFault, *fault};
  return ExecutionOutcome{Kind::kFailure, "the member's own files filled its file system: " + *fault};
}

ExecutionOutcome MemberRunner::RunCommands(FinishedAttempt attempt, const ScratchDirectory& scratch,
                                           Bytes& output) {
  outcome_ = command_runner_.ExecuteCommand(command_);
  if (outcome_.kind == CommandOutcome::Kind::kNotStarted)
    return DescribeStartFailure(command_.process.executable, outcome_.code);
  if (checkpoints_ && checkpoints_->FinishSignal()) {
    return {checkpoints_->is_preempted() ? Kind::kPreemption : Kind::kInterruption,
            "the member got --checkpoint-signal or SIGTERM"};
  }
  attempt.standard_output = AsText(outcome_.standard_output);

  FailureMessage message;
  Kind kind = Kind::kFailure;
  const auto is_output = std::bind_front(&ScratchDirectory::IsOutput, &scratch);
  // Returns whether the command has succeeded undisturbed, and otherwise describes how it ended.
  const auto check_outcome = [&](std::string_view prefix, const CommandOutcome& outcome) {
    if (WasKilled(outcome) && memory_kills_.HasKilledProcess()) {
      kind = Kind::kOutOfMemory;
      message.SetSummary(fmt::format("{}killed for lack of memory", prefix));
    } else if (const std::optional<std::string> interruption = FindInterruption(outcome)) {
      kind = Kind::kInterruption;
      message.SetSummary(std::string(prefix) + *interruption, outcome.code > 128);
    } else if (!outcome.is_success()) {
      message.SetExitSummary(prefix, outcome, command_.timeout);
    } else if (const auto path = std::ranges::find_if(outcome.unfinished_paths, is_output);
               path != outcome.unfinished_paths.end() || outcome.is_standard_output_unfinished) {
      message.SetSummary(fmt::format(
          "{}the command ended while a background process was still writing {}; add `wait` to the script",
          prefix,
          path != outcome.unfinished_paths.end() ? fs::path(*path).filename().native()
                                                 : "the standard output"));
    } else {
      return true;
    }
    return false;
  };
  if (check_outcome("", outcome_)) {
    attempt.unchanged_inputs = scratch.ListUnchangedOutputs();
    ExecutionOutcome collected = collector_.CollectOutputs(attempt, output);
    collected.peak_memory_size = outcome_.peak_memory_size;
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
  return {.kind = kind, .message = message.Format(), .peak_memory_size = outcome_.peak_memory_size};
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
