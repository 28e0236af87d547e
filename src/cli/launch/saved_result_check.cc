#include "cli/launch/saved_result_check.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <atomic>

#include "datatype/packed_value.h"
#include "ensemble/identity/code_pin.h"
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
    auto [type, bytes] = LocateField(outcome.layout->type(), outcome.result, declaration.name);
    if (type->kind() == Type::Kind::kVariableArray) bytes = bytes.subspan(kArrayLengthSize);
    while (type->element()) type = type->element();
    TypedArray array;
    array.format = type->format();
    array.elements.assign(bytes.begin(), bytes.end());
    try {
      CheckFiniteValues(declaration, array);
    } catch (const InvalidOutput&) {
      return false;
    }
  }
  return true;
}

// Returns nullopt if the result passes, and otherwise the command's error output.
std::optional<std::string> RunCheckCommand(const MemberDefinition& definition, const SavedFiles& files,
                                           const UnitOutcome& outcome) {
  const TemporaryDirectory directory;
  const auto prepare_path = [&](const std::string& file) {
    std::filesystem::create_directories((directory.path() / file).parent_path());
    return directory.path() / file;
  };
  for (const auto* inputs : {&definition.command_files.staged, &definition.shared_inputs}) {
    for (const InputFile& file : *inputs) {
      // The member may have overwritten any other file, such as the listing of an earlier run.
      if (!IsCode(file)) continue;
      if (!file.is_inline()) {
        std::error_code is_staged_twice;
        std::filesystem::create_symlink(std::filesystem::absolute(file.source_path),
                                        prepare_path(file.target), is_staged_twice);
        continue;
      }
      ReplaceFile(prepare_path(file.target), AsText(file.contents), {.is_durable = false});
      if (file.is_executable)
        std::filesystem::permissions(prepare_path(file.target), std::filesystem::perms::owner_all);
    }
  }
  FileDescriptor input = CreateMemoryFile("");
  files.VisitFiles(outcome.unit_id, outcome.layout->type(), outcome.result,
                   [&](const std::string& path, ByteView contents) {
                     if (path == kStandardOutputField) input = CreateMemoryFile(AsText(contents));
                     ReplaceFile(prepare_path(path), AsText(contents), {.is_durable = false});
                   });
  const FileDescriptor error = CreateMemoryFile("");
  const pid_t pid = SpawnProcess({.command = {"/bin/sh", "-c", definition.check_command},
                                  .variables = {fmt::format("METACOMM_UNIT_ID={}", outcome.unit_id)},
                                  .working_directory = directory.path(),
                                  .input = input.get(),
                                  .error = error.get()});
  int status = 0;
  const bool is_success = waitpid(pid, &status, 0) == pid && DecodeWaitStatus(status).IsSuccess();
  const std::string error_output = ReadMemoryFile(error);
  if (is_success && error_output.empty()) return std::nullopt;
  return error_output.substr(error_output.size() - std::min(error_output.size(), kMaxErrorOutputSize));
}

}  // namespace

CheckOutcome CheckSavedResults(const MemberDefinition& definition, const std::string& output_directory,
                               bool stops_early, const ResultChecks& checks) {
  RunResults results(output_directory, UnitScope::kAll);
  const std::vector<OutputDeclaration> declarations = ParseOutputDeclarations(definition.outputs);
  const SavedFiles files(results.RequireTableJob("--check"), {});
  CheckOutcome check{.checked_units = results.state().saved_units, .position = results.state().end_position};
  std::atomic<bool> has_stopped = false;
  ProcessUnitBlocks(results, check.checked_units, [&](const UnitBlock& block) {
    RangeSet units;
    std::string error_output;
    for (const UnitOutcome& outcome : block.outcomes) {
      if (has_stopped) break;
      std::optional<std::string> rejection;
      if (checks.requires_finite_values && !HasFiniteValues(declarations, outcome)) rejection.emplace();
      if (!rejection && !checks.command.empty()) rejection = RunCheckCommand(definition, files, outcome);
      if (!rejection) continue;
      if (units.empty()) error_output = *rejection;
      units.Insert(outcome.unit_id);
      has_stopped = stops_early;
    }
    return [&check, units, error_output] {
      if (check.rejected_units.empty()) check.error_output = error_output;
      check.rejected_units.Insert(units);
    };
  });
  return check;
}

}  // namespace metacomm
