#include "cli/launch/saved_result_check.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <atomic>

#include "datatype/packed_value.h"
#include "export/saved_files.h"
#include "export/unit_blocks.h"
#include "launcher/config/host.h"
#include "launcher/process/child_process.h"
#include "table/output/array_reader.h"

namespace metacomm {
namespace {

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

bool RunCheckCommand(const MemberDefinition& definition, const SavedFiles& files,
                     const UnitOutcome& outcome) {
  const TemporaryDirectory directory;
  const auto prepare_path = [&](const std::string& file) {
    std::filesystem::create_directories((directory.path() / file).parent_path());
    return directory.path() / file;
  };
  for (const auto* inputs : {&definition.command_files.staged, &definition.shared_inputs}) {
    for (const InputFile& file : *inputs) {
      if (!file.is_inline()) continue;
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
  return waitpid(pid, &status, 0) == pid && DecodeWaitStatus(status).IsSuccess() &&
         ReadMemoryFile(error).empty();
}

}  // namespace

RangeSet FindRejectedResults(const MemberDefinition& definition, const std::string& output_directory,
                             bool stops_early) {
  RunResults results(output_directory);
  const TableJob& previous_job = results.RequireTableJob("--check");
  const MemberDefinition& previous = previous_job.definition;
  const bool runs_command =
      !definition.check_command.empty() && definition.check_command != previous.check_command;
  const bool checks_values = definition.requires_finite_values && !previous.requires_finite_values;
  const std::vector<OutputDeclaration> declarations = ParseOutputDeclarations(definition.outputs);
  const SavedFiles files(previous_job, {});
  RangeSet rejected_units;
  std::atomic<bool> has_stopped = false;
  ProcessUnitBlocks(results, results.state().saved_units, [&](const UnitBlock& block) {
    RangeSet units;
    for (const UnitOutcome& outcome : block.outcomes) {
      if (has_stopped || ((!checks_values || HasFiniteValues(declarations, outcome)) &&
                          (!runs_command || RunCheckCommand(definition, files, outcome)))) {
        continue;
      }
      units.Insert(outcome.unit_id);
      has_stopped = stops_early;
    }
    return [&rejected_units, units] { rejected_units.Insert(units); };
  });
  return rejected_units;
}

}  // namespace metacomm
