#include "study/worker/stage_input.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "datatype/packed_value.h"
#include "datatype/scalar.h"
#include "table/member/staging/mirrored_inputs.h"
#include "table/output/file_set.h"
#include "table/output/output_declaration.h"

namespace metacomm {
namespace {

// An integer has no exponent, since the reader may parse it as an integer.
std::string FormatScalarArgument(const PackedValue& value) {
  std::string text;
  AppendScalarText(value.type->format(), value.bytes.data(), text);
  const double number = ReadDouble(value.type->format(), value.bytes.data()).value_or(NAN);
  return text.find("e+") != std::string::npos && std::trunc(number) == number ? fmt::format("{:.0f}", number)
                                                                              : text;
}

// Calls `visit(row)` for each row whose value of `reference` the unit gets.
void VisitReferencedRows(const StageDefinition& stage, const StageReference& reference, uint64_t unit_index,
                         std::span<const uint32_t> row_indices, const auto& visit) {
  if (!stage.group_column) return visit(unit_index);
  if (!reference.is_per_row) return visit(stage.groups.GetRows(unit_index)[0]);
  for (const uint32_t row : row_indices) visit(row);
}

void PackStudyInput(StudyInputKind kind, ByteView body, Bytes& output) {
  PackVariableArray(1 + body.size(), std::array{static_cast<uint8_t>(kind)}, output);
  output.insert(output.end(), body.begin(), body.end());
}

}  // namespace

StageInputBuilder::StageInputBuilder(const StudyDefinition& study, const std::string& output_directory)
    : study_(study) {
  for (const StageDefinition& stage : study.stages) {
    sources_.push_back(std::make_unique<MemberInputSource>(stage.job, output_directory, sources_.size()));
    std::vector<TextTemplate>& paths = output_paths_.emplace_back();
    const NameIndex columns(stage.job.definition.column_names);
    for (const OutputDeclaration& output : ParseOutputDeclarations(stage.job.definition.outputs))
      paths.emplace_back(output.file, TextTemplate::Syntax::kBraces, output.name, columns);
  }
}

StageInputBuilder::~StageInputBuilder() = default;

UpstreamValue StageInputBuilder::ReadFieldValue(FieldId id, uint64_t upstream_unit,
                                                const UpstreamResult& result) const {
  const StageField& field = study_.GetField(id);
  if (field.is_scalar) {
    const PackedValue value = LocateField(result.type, result.bytes, field.name);
    return {.text = FormatScalarArgument(value), .is_real = value.type->format().is_float()};
  }
  std::string path(OutputDeclaration::kStandardOutputFile);
  if (field.name != kStandardOutputField) {
    std::vector<std::string_view> cells;
    SplitPackedRow(study_.stages[id.stage_index].job.members.GetPackedRow(upstream_unit), cells);
    path = output_paths_[id.stage_index][id.field_index].Render(upstream_unit, cells);
  }
  const ByteView bytes = LocateField(result.type, result.bytes, field.file_field_name).bytes;
  std::vector<Field> fields = {
      *std::ranges::find(result.type->fields(), field.file_field_name, &Field::name)};
  Bytes packed(bytes.begin(), bytes.end());
  if (const auto ranks = UnpackTimeRanks(result.type, result.bytes).extract(field.name)) {
    fields.push_back(MakeTimeRankField());
    PackTimeRanks({{field.name, ranks.mapped()}}, packed);
  }
  return {NormalizeScratchPath(path, "output " + field.name),
          SerializeType(*Type::MakeRecord(std::move(fields))), std::move(packed)};
}

StageInput StageInputBuilder::BuildInput(uint32_t stage_index, uint64_t unit_index,
                                         std::span<const uint32_t> row_indices,
                                         const UpstreamReader& read_upstream) {
  const StageDefinition& stage = study_.stages[stage_index];
  const MemberDefinition& definition = stage.job.definition;
  const Bytes packed = sources_[stage_index]->PackInputWithRetries(unit_index);
  LinkedMemberInput member_input = UnpackMemberInput(definition, packed);
  // An edit of another cell leaves the input as it is.
  std::vector<bool> is_used(stage.job.members.column_names().size());
  for (const uint32_t column : stage.used_columns) is_used[column] = true;
  std::vector<std::string_view> cells;
  SplitPackedRow(stage.job.members.GetPackedRow(unit_index), cells);
  std::string row;
  for (uint32_t column = 0; column < is_used.size(); ++column) {
    if (is_used[column]) row += cells[column];
    row += '\0';
  }
  row.erase(row.find_last_not_of('\0') + 1);
  member_input.packed_row = SharedBytes::Copy(AsBytes(row + '\0'));

  StageInput input{stage_index, unit_index, SerializeMemberInput(member_input)};
  for (const StageReference& reference : stage.references) {
    // Those that only resources have are the last ones.
    if (!reference.IsInput()) break;
    std::vector<UpstreamValue>& values = input.values.emplace_back();
    VisitReferencedRows(stage, reference, unit_index, row_indices, [&](uint64_t row_index) {
      if (!reference.field)
        return values.push_back({std::string(stage.rows.GetCell(row_index, reference.column_index))});
      const uint64_t upstream_unit = stage.GetUpstreamUnit(reference.field->stage_index, row_index);
      const std::optional<UpstreamResult> result = read_upstream(reference.field->stage_index, upstream_unit);
      values.push_back(result ? ReadFieldValue(*reference.field, upstream_unit, *result) : UpstreamValue());
    });
  }
  return input;
}

std::vector<std::string> ListStageCells(const StudyDefinition& study, uint32_t stage_index,
                                        uint64_t unit_index, std::span<const uint32_t> row_indices,
                                        const UpstreamReader& read_upstream) {
  const StageDefinition& stage = study.stages[stage_index];
  std::vector<std::string_view> own_cells;
  SplitPackedRow(stage.job.members.GetPackedRow(unit_index), own_cells);
  std::vector<std::string> cells(own_cells.begin(), own_cells.end());
  for (const StageReference& reference : stage.references) {
    std::string& cell = cells.emplace_back();
    if (reference.is_per_row || !study.GetField(*reference.field).is_scalar) continue;
    VisitReferencedRows(stage, reference, unit_index, row_indices, [&](uint64_t row_index) {
      const FieldId id = *reference.field;
      if (const auto result = read_upstream(id.stage_index, stage.GetUpstreamUnit(id.stage_index, row_index)))
        cell = FormatScalarArgument(LocateField(result->type, result->bytes, study.GetField(id).name));
    });
  }
  return cells;
}

void PackStageInput(const StageInput& input, Bytes& output) {
  ByteWriter writer;
  WriteValue(writer, input);
  writer.WriteRaw(input.saved_standard_output);
  PackStudyInput(StudyInputKind::kMember, writer.bytes(), output);
}

void PackFoldInput(ByteView serialized_fold_input, Bytes& output) {
  PackStudyInput(StudyInputKind::kFold, serialized_fold_input, output);
}

std::optional<StageInput> UnpackStageInput(ByteView packed) {
  if (static_cast<StudyInputKind>(packed[kArrayLengthSize]) != StudyInputKind::kMember) return std::nullopt;
  const SharedBytes body(nullptr, packed.subspan(kArrayLengthSize + 1));
  ByteReader reader(body);
  StageInput input;
  ReadValue(reader, body, input);
  input.saved_standard_output = body.Slice(reader.remaining());
  return input;
}

}  // namespace metacomm
