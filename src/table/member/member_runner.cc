#include "table/member/member_runner.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <thread>

#include "base/file_system.h"
#include "table/input/text.h"
#include "table/member/failure_message.h"
#include "wire/result_batch.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// A batch system sends SIGTERM to every process of an expiring allocation, which is not the member's fault.
// The command then runs once more after this delay, by which time the worker has usually been stopped.
constexpr Duration kTerminationRetryDelay = 1s;

// Omits the variables through which a command could join the job or read its secret.
std::vector<std::string> ListInheritedVariables() {
  std::vector<std::string> variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view variable = *entry;
    if (variable.starts_with("METACOMM_RANK=") ||
        (!variable.starts_with("METACOMM_") && !variable.starts_with("PWD="))) {
      variables.emplace_back(variable);
    }
  }
  return variables;
}

std::string GetFirstComponent(const fs::path& path) {
  const fs::path normal_path = path.lexically_normal();
  return normal_path.empty() ? "" : normal_path.begin()->string();
}

}  // namespace

std::optional<std::string> FindExecutable(const std::string& name, const fs::path& working_directory) {
  const char* search_path = std::getenv("PATH");
  if (search_path == nullptr) search_path = "/usr/bin:/bin";
  for (const std::string_view directory :
       SplitText(name.find('/') != std::string::npos ? "" : search_path, ':')) {
    const fs::path path = working_directory / directory / name;
    if (access(path.c_str(), X_OK) == 0 && fs::is_regular_file(path)) return path.string();
  }
  return std::nullopt;
}

MemberRunner::MemberRunner(MemberDefinition definition, Options options)
    : definition_(std::move(definition)),
      options_(std::move(options)),
      collector_(definition_, options_.site_name),
      argument_templates_(ParseCommandTemplate(definition_.command, definition_.column_names)) {
  const auto site_program = definition_.site_programs.find(options_.site_name);
  program_ = site_program != definition_.site_programs.end() ? site_program->second
                                                             : std::vector{definition_.command[0]};
  argument_templates_.erase(argument_templates_.begin());
  for (const InputFile& file : definition_.templates) {
    file_templates_.emplace_back(AsText(file.contents), TextTemplate::Syntax::kFile, file.target,
                                 definition_.column_names);
  }
  ResolveExecutable();
  FindLinkedPaths();
  command_.environment = ListInheritedVariables();
  command_.environment.push_back("METACOMM_SITE=" + options_.site_name);
  inherited_variable_count_ = command_.environment.size();
  command_.timeout = definition_.timeout;
  command_.output_size_limit = collector_.NeedsStandardOutput() ? kMaxResultSize : 0;
}

void MemberRunner::ResolveExecutable() {
  command_.executable = program_[0];
  if (const InputFile* file = definition_.FindInputFile(program_[0])) {
    executable_digest_ = file->sha256;
  } else if (const auto path = FindExecutable(program_[0], options_.working_directory)) {
    command_.executable = *path;
    if (program_[0].find('/') != std::string::npos) program_[0] = *path;
    if (access(path->c_str(), R_OK) == 0) executable_digest_ = ComputeSha256(AsBytes(ReadFile(*path)));
  } else if (program_[0].find('/') != std::string::npos) {
    command_.executable = options_.working_directory / program_[0];
  }
  executable_digest_.resize(kExecutableDigestSize);
}

void MemberRunner::FindLinkedPaths() {
  std::vector<std::string> paths(program_.begin() + 1, program_.end());
  for (const TextTemplate& argument : argument_templates_) {
    const std::string& prefix = argument.prefix();
    paths.push_back(argument.has_placeholders() ? prefix.substr(0, prefix.rfind('/') + 1) : prefix);
  }
  for (const std::string_view word : SplitText(definition_.check_command, ' ')) paths.emplace_back(word);
  for (const std::string& path : paths) {
    const std::string name = GetFirstComponent(path);
    if (name.find_first_not_of("./") == std::string::npos) continue;
    if (access((options_.working_directory / name).c_str(), F_OK) == 0) linked_names_.insert(name);
  }
  for (const InputFile& file : definition_.templates) linked_names_.erase(GetFirstComponent(file.target));
  for (const InputFile& file : definition_.shared_inputs) linked_names_.erase(GetFirstComponent(file.target));
  for (const OutputDeclaration& output : ParseOutputDeclarations(definition_.outputs))
    linked_names_.erase(GetFirstComponent(output.file));
  for (const std::string& file : definition_.failure_files) linked_names_.erase(GetFirstComponent(file));
  for (const std::string& path : paths) {
    const std::string name = GetFirstComponent(path);
    if (linked_names_.contains(name) && fs::path(path).lexically_normal() != name)
      watched_paths_.insert(path);
  }
}

void MemberRunner::PrepareAttempt(uint64_t unit_id, std::span<const std::string_view> cells,
                                  ScratchDirectory& scratch) {
  for (size_t index = 0; index < file_templates_.size(); ++index) {
    const InputFile& file = definition_.templates[index];
    scratch.WriteFile(file.target, file_templates_[index].Render(unit_id, cells), file.is_executable);
  }
  for (const InputFile& file : definition_.shared_inputs)
    scratch.AddSharedInput(file, options_.cache_directory);
  for (const std::string& name : linked_names_)
    scratch.AddSymbolicLink(name, options_.working_directory / name);
  for (const std::string& path : watched_paths_) scratch.WatchFile(path);
  for (const std::string& path : collector_.ListPaths(unit_id, cells)) scratch.CreateParentDirectories(path);

  command_.working_directory = scratch.path();
  command_.arguments = program_;
  for (const TextTemplate& argument : argument_templates_)
    command_.arguments.push_back(argument.Render(unit_id, cells));
  command_.environment.resize(inherited_variable_count_);
  command_.environment.push_back("PWD=" + command_.working_directory);
  command_.environment.push_back(fmt::format("METACOMM_UNIT_ID={}", unit_id));
  command_.environment.push_back(fmt::format("METACOMM_SEED={}", DeriveSeed(unit_id)));
}

ExecutionOutcome MemberRunner::RunMember(uint64_t unit_id, std::string_view packed_row,
                                         const fs::path& scratch_path, Bytes& output) {
  const size_t initial_size = output.size();
  ExecutionOutcome result;
  try {
    result = RunAttempt(unit_id, packed_row, scratch_path, output);
    if (outcome_.kind == CommandOutcome::Kind::kSignaled && outcome_.code == SIGTERM &&
        !options_.keeps_scratch_directories) {
      std::this_thread::sleep_for(kTerminationRetryDelay);
      result = RunAttempt(unit_id, packed_row, scratch_path, output);
    }
  } catch (const std::runtime_error& error) {
    result = {ExecutionOutcome::Kind::kFailure, fmt::format("worker error: {}", error.what())};
  }
  if (result.kind != ExecutionOutcome::Kind::kSuccess) output.resize(initial_size);
  return result;
}

ExecutionOutcome MemberRunner::RunAttempt(uint64_t unit_id, std::string_view packed_row,
                                          const fs::path& scratch_path, Bytes& output) {
  outcome_ = {};
  ScratchDirectory scratch(scratch_path, options_.keeps_scratch_directories);
  std::vector<std::string_view> cells;
  SplitPackedRow(packed_row, cells);
  METACOMM_CHECK(cells.size() == definition_.column_names.size());
  PrepareAttempt(unit_id, cells, scratch);
  outcome_ = ExecuteCommand(command_);
  if (outcome_.kind == CommandOutcome::Kind::kNotStarted) {
    return {ExecutionOutcome::Kind::kRefusal,
            fmt::format("cannot execute {}: {}{}", command_.executable, std::strerror(outcome_.code),
                        outcome_.code == ENOEXEC ? " (another architecture, or a script without #!)" : "")};
  }

  const FinishedAttempt attempt{unit_id,
                                cells,
                                scratch.path(),
                                outcome_.standard_output,
                                command_.executable,
                                command_.arguments,
                                executable_digest_};
  ExecutionOutcome collected;
  FailureMessage message;
  if (scratch.IsFileSystemFull()) {
    message.SetSummary("the file system of the scratch directory is full");
  } else if (const auto target = scratch.FindModifiedInput()) {
    message.SetSummary(fmt::format(
        "{} was modified, but other members use the same file; declare it with --template or --output-file",
        *target));
  } else if (!outcome_.is_success()) {
    message.SetExitSummary("", outcome_, command_.timeout);
  } else if (collected = collector_.CollectOutputs(attempt, output);
             collected.kind == ExecutionOutcome::Kind::kRefusal) {
    return collected;
  } else if (collected.kind == ExecutionOutcome::Kind::kFailure) {
    message.SetSummary(collected.message);
  } else if (const CommandOutcome check = RunCheckCommand(); !check.is_success()) {
    message.SetExitSummary("check command: ", check, command_.timeout);
    message.AddDiagnostics("output of the check command", check.standard_output + check.standard_error);
  } else {
    return collected;
  }
  message.AddDiagnostics(FailureMessage::kStandardErrorTitle, outcome_.standard_error);
  for (const std::string& file : definition_.failure_files)
    message.AddDiagnosticFile(file, scratch.path() / file);
  message.AddDiagnostics("standard output", outcome_.standard_output);
  return {ExecutionOutcome::Kind::kFailure, message.Format()};
}

CommandOutcome MemberRunner::RunCheckCommand() const {
  if (definition_.check_command.empty()) return {};
  Command check = command_;
  check.executable = "/bin/sh";
  check.arguments = {"sh", "-c", definition_.check_command};
  check.standard_input = outcome_.standard_output;
  check.output_size_limit = 0;
  return ExecuteCommand(check);
}

}  // namespace metacomm
