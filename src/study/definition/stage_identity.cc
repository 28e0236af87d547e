#include "study/definition/stage_identity.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "base/checksum.h"
#include "table/input/series_output.h"
#include "table/member/pinning/pinned_files.h"
#include "table/output/output_declaration.h"

namespace metacomm {
namespace {

// Release 0.5.0 has hashed the indices of the columns, and nothing of the upstream outputs.
enum class ChecksumFormat : uint8_t { kIndexedColumns, kNamedColumns };

// The study file and its tables change with each edit, and bytecode by itself. They count once a member has
// read them.
bool IsDefinitionFile(const StudyDefinition& study, const InputFile& file) {
  return std::filesystem::path(file.target).filename() == std::filesystem::path(study.path).filename() ||
         file.target.find("__pycache__/") != std::string::npos ||
         std::ranges::any_of(study.stages, [&](const StageDefinition& stage) {
           return stage.job.table_sha256 == file.sha256;
         });
}

// The digest of an upstream field has only its bytes.
void WriteUpstreamOutput(const StudyDefinition& study, const StageDefinition& reader,
                         const StageReference& reference, ByteWriter& writer) {
  const auto write = [&](const auto&... values) { (WriteValue(writer, values), ...); };
  const MemberDefinition& upstream = study.stages[reference.field.value().stage_index].job.definition;
  // Otherwise it is the standard output.
  if (reference.field->field_index >= upstream.outputs.size() ||
      study.GetField(*reference.field).name == kStandardOutputField)
    return;
  const OutputDeclaration output = ParseOutputDeclarations(upstream.outputs)[reference.field->field_index];
  if (study.GetField(*reference.field).is_scalar) {
    // A real number gets a decimal point in a field of fixed width.
    if (!reader.job.definition.templates.empty()) write(output.c_type);
    return;
  }
  if (reference.is_argument || std::ranges::count(reference.targets, "") > 0)
    write(std::filesystem::path(output.file).filename().string());
  if (output.kind == OutputKind::kArray)
    write(output.c_type, output.has_declared_type, output.format, upstream.output_abis);
}

uint64_t HashStage(const StudyDefinition& study, const StageDefinition& stage, ChecksumFormat format) {
  const MemberDefinition& definition = stage.job.definition;
  ByteWriter writer;
  const auto write = [&](const auto&... values) { (WriteValue(writer, values), ...); };
  std::vector<OutputOption> outputs = definition.outputs;
  for (OutputOption& output : outputs) {
    if (format == ChecksumFormat::kNamedColumns && MayBeSeries(output.kind, output.text))
      output.text = RemoveOpenShape(std::move(output.text));
  }
  write(definition.command, outputs, definition.discards_standard_output, definition.output_abis,
        definition.member_inputs, definition.check_command, definition.requires_finite_values,
        stage.rounds_to_field);
  if (format == ChecksumFormat::kIndexedColumns) {
    for (const uint32_t column : std::set(stage.used_columns.begin(), stage.used_columns.end()))
      write(column, definition.column_names[column]);
  } else {
    std::set<std::string> column_names;
    for (const uint32_t column : stage.used_columns) column_names.insert(definition.column_names[column]);
    write(column_names);
  }
  for (const StageReference& reference : stage.references) {
    if (!reference.targets.empty()) write(reference.name, reference.targets);
    if (format == ChecksumFormat::kNamedColumns && reference.field && reference.IsInput())
      WriteUpstreamOutput(study, stage, reference, writer);
  }
  for (const InputFile& file : definition.templates) write(file.target, file.sha256);
  const auto write_file = [&](const InputFile& file) {
    if (!IsDefinitionFile(study, file)) write(file.target, file.sha256);
  };
  std::ranges::for_each(definition.shared_inputs, write_file);
  write(DescribeCommandCode(definition.command_files, definition.command, false));
  std::set<std::filesystem::path> words;
  for (const std::string& word : definition.command) {
    const auto replacement = definition.command_files.replaced_words.find(word);
    words.insert(std::filesystem::path(replacement != definition.command_files.replaced_words.end()
                                           ? replacement->second
                                           : word)
                     .lexically_normal());
  }
  for (const InputFile& file : definition.command_files.staged) {
    if (words.contains(file.target)) write_file(file);
  }
  return ComputeChecksum(writer.bytes());
}

}  // namespace

uint64_t ComputeStageChecksum(const StudyDefinition& study, uint32_t stage_index) {
  return HashStage(study, study.stages[stage_index], ChecksumFormat::kNamedColumns);
}

void InheritStageChecksums(StudyDefinition& study, const StudyDefinition& logged_study) {
  for (uint32_t index = 0; index < std::min(study.stages.size(), logged_study.stages.size()); ++index) {
    if (ComputeStageChecksum(study, index) != ComputeStageChecksum(logged_study, index)) continue;
    StageDefinition& stage = study.stages[index];
    const StageDefinition& logged_stage = logged_study.stages[index];
    stage.checksum = logged_stage.checksum;
    const std::vector<std::string>& names = stage.job.definition.column_names;
    stage.used_columns.clear();
    for (const uint32_t column : logged_stage.used_columns) {
      stage.used_columns.push_back(
          std::ranges::find(names, logged_stage.job.definition.column_names[column]) - names.begin());
    }
  }
}

void InheritStageChecksums(StudyDefinition& study, const std::vector<uint64_t>& checksums) {
  for (uint32_t index = 0; index < std::min(study.stages.size(), checksums.size()); ++index) {
    StageDefinition& stage = study.stages[index];
    if (HashStage(study, stage, ChecksumFormat::kIndexedColumns) != checksums[index]) continue;
    stage.checksum = checksums[index];
    std::ranges::sort(stage.used_columns);
  }
}

std::optional<std::string> DescribeChangedSharedInput(const StudyDefinition& study, uint32_t stage_index,
                                                      const StudyDefinition& logged_study) {
  const auto list_digests = [&](const StudyDefinition& owner) {
    std::map<std::string, std::string> digests;
    for (const InputFile& file : owner.stages[stage_index].job.definition.shared_inputs) {
      if (!IsDefinitionFile(owner, file)) digests[file.target] = file.sha256;
    }
    return digests;
  };
  const auto digests = list_digests(study), logged_digests = list_digests(logged_study);
  std::map<std::string, std::string> differences;
  std::ranges::set_symmetric_difference(digests, logged_digests,
                                        std::inserter(differences, differences.end()));
  if (differences.empty()) return std::nullopt;
  const std::string& target = differences.begin()->first;
  return fmt::format("the shared input {} of the stage {} ({})", target, study.stages[stage_index].name,
                     !digests.contains(target)          ? "removed"
                     : !logged_digests.contains(target) ? "added"
                                                        : "modified");
}

}  // namespace metacomm
