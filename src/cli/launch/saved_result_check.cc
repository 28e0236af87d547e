#include "cli/launch/saved_result_check.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <atomic>

#include "datatype/packed_value.h"
#include "ensemble/identity/code_pin.h"
#include "ensemble/observer/command_tracer.h"
#include "export/saved_files.h"
#include "export/unit_blocks.h"
#include "launcher/config/host.h"
#include "launcher/process/child_process.h"
#include "table/member/staging/checked_file.h"
#include "table/output/array_reader.h"

namespace metacomm {
namespace {

constexpr size_t kMaxErrorOutputSize = 300;

// Some file systems mark every file as executable.
bool IsCode(const InputFile& file) {
  const SharedBytes contents = file.is_inline() ? file.contents : MapFile(file.source_path);
  const std::string_view head = AsText(contents);
  return HasScriptExtension(file.target) ||
         (file.is_executable && (head.starts_with("#!") || head.starts_with("\177ELF") ||
                                 !std::filesystem::path(file.target).has_extension()));
}

bool HasFiniteValues(const std::vector<OutputDeclaration>& declarations, const UnitOutcome& outcome) {
  for (const OutputDeclaration& declaration : declarations) {
    if (declaration.kind == OutputKind::kFile) continue;
    // Only a repetition shows the values of a temporary field.
    if (declaration.store == StorePolicy::kTemporary) return false;
    auto [type, bytes] = LocateField(outcome.layout->type(), outcome.result, declaration.name);
    if (type->kind() == Type::Kind::kVariableArray) bytes = bytes.subspan(kArrayLengthSize);
    while (type->element()) type = type->element();
    TypedArray array;
    array.format = type->format();
    array.elements.Append(bytes);
    try {
      CheckFiniteValues(declaration, array);
    } catch (const InvalidOutput&) {
      return false;
    }
  }
  return true;
}

// Describes a use of `directory` that may have another outcome among all of the member's files.
std::optional<std::string> FindIncompleteUse(const std::vector<PathUse>& uses, const std::string& directory) {
  using Kind = PathUse::Kind;
  const auto is_written = [&](const std::string& path) {
    return std::ranges::any_of(
        uses, [&](const PathUse& use) { return use.kind == Kind::kWrite && use.path == path; });
  };
  for (const PathUse& use : uses) {
    if (use.kind == Kind::kUntraced) return "cannot be observed, because " + use.path;
    if (!(use.path + '/').starts_with(directory + '/') || is_written(use.path)) continue;
    if (use.kind == Kind::kList && use.stamp != 0)
      return "lists its directory, as a wildcard does, and `python3 -c` without -I";
    if (use.stamp == 0 && !std::filesystem::exists(use.path))
      return "looks for " + use.path.substr(directory.size() + 1);
  }
  return std::nullopt;
}

// Returns nullopt if the result passes, and otherwise a CheckOutcome::rejection.
std::optional<std::string> RunCheckCommand(const MemberDefinition& definition, const SavedFiles& files,
                                           const UnitOutcome& outcome) {
  const TemporaryDirectory temporary_directory;
  const Path root = std::filesystem::canonical(temporary_directory.path()), directory = root / "member";
  const auto prepare_path = [](const Path& path) {
    std::filesystem::create_directories(path.parent_path());
    return path;
  };
  std::filesystem::create_directory(directory);
  for (const auto* inputs : {&definition.command_files.staged, &definition.shared_inputs}) {
    for (const InputFile& file : *inputs) {
      // The member may have overwritten any other file, such as the listing of an earlier run.
      if (!IsCode(file)) continue;
      // Python lists the directory of its script, after it has resolved the links.
      const Path code_path = file.is_inline() ? prepare_path(root / "code" / file.target)
                                              : std::filesystem::absolute(file.source_path);
      if (file.is_inline()) {
        ReplaceFile(code_path, AsText(file.contents), {.is_durable = false});
        if (file.is_executable) std::filesystem::permissions(code_path, std::filesystem::perms::owner_all);
      }
      std::error_code is_staged_twice;
      std::filesystem::create_symlink(code_path, prepare_path(directory / file.target), is_staged_twice);
    }
  }
  FileDescriptor input = CreateMemoryFile("");
  files.VisitFiles(outcome.unit_id, outcome.layout->type(), outcome.result,
                   [&](const std::string& path, ByteView contents) {
                     if (path == kStandardOutputField) input = CreateMemoryFile(AsText(contents));
                     ReplaceFile(prepare_path(directory / path), AsText(contents), {.is_durable = false});
                   });
  const FileDescriptor error = CreateMemoryFile("");
  const pid_t pid = SpawnProcess({.command = {GetExecutablePath(), "trace-paths", "--log", root / "paths",
                                              "--", "/bin/sh", "-c", definition.check_command},
                                  .variables = {fmt::format("METACOMM_UNIT_ID={}", outcome.unit_id)},
                                  .working_directory = directory,
                                  .input = input.get(),
                                  .error = error.get()});
  int status = 0;
  const bool is_success = waitpid(pid, &status, 0) == pid && DecodeWaitStatus(status).IsSuccess();
  if (const auto use = FindIncompleteUse(PathLogReader(root / "paths").ReadNewUses(), directory)) {
    return fmt::format(
        ", which {}. That counts as a failure, since the check finds only its scripts and the unit's saved "
        "files: give it other files by absolute paths",
        *use);
  }
  if (is_success) return std::nullopt;
  std::string error_output = ReadMemoryFile(error);
  error_output.erase(0, error_output.size() - std::min(error_output.size(), kMaxErrorOutputSize));
  return error_output.empty() ? ""
                              : fmt::format(", which has written {:?} to its standard error", error_output);
}

}  // namespace

CheckOutcome CheckSavedResults(const MemberDefinition& definition, const std::string& output_directory,
                               bool stops_early, const ResultChecks& checks) {
  RunResults results(output_directory, UnitScope::kAll);
  results.IncludeSiteFields();
  const std::vector<OutputDeclaration> declarations = ParseOutputDeclarations(definition.outputs);
  const SavedFiles files(results.RequireTableJob("--check"), {});
  CheckOutcome check{.checked_units = results.state().saved_units, .position = results.state().end_position};
  std::atomic<bool> has_stopped = false;
  ProcessUnitBlocks(results, check.checked_units, [&](const UnitBlock& block) {
    RangeSet units;
    std::string first_rejection;
    for (const UnitOutcome& outcome : block.outcomes) {
      if (has_stopped) break;
      std::optional<std::string> rejection;
      if (checks.requires_finite_values && !HasFiniteValues(declarations, outcome)) rejection.emplace();
      if (!rejection && !checks.command.empty()) rejection = RunCheckCommand(definition, files, outcome);
      if (!rejection) continue;
      if (units.empty()) first_rejection = *rejection;
      units.Insert(outcome.unit_id);
      has_stopped = stops_early;
    }
    return [&check, units, first_rejection] {
      if (check.rejected_units.empty()) check.rejection = first_rejection;
      check.rejected_units.Insert(units);
    };
  });
  return check;
}

}  // namespace metacomm
