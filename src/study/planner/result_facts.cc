#include "study/planner/result_facts.h"

#include <cmath>

#include "base/checksum.h"
#include "datatype/packed_value.h"
#include "datatype/scalar.h"
#include "store/blob_disk_size.h"
#include "store/stored_field.h"

namespace metacomm {
namespace {

// A reader gets the digits of a scalar, which do not depend on the ABI of its producer.
uint64_t ComputeValueDigest(const PackedValue& value, bool is_scalar, uint64_t seed) {
  if (!is_scalar) return ComputeChecksum(value.bytes, seed);
  std::string text;
  AppendScalarText(value.type->format(), value.bytes.data(), text);
  return ComputeChecksum(AsBytes(text), seed);
}

// A reader also gets the name of a file, which may have cells of the producer's row.
uint64_t ComputeNameDigest(const StageDefinition& stage, uint32_t member_index) {
  const auto has_placeholder = [](const OutputOption& output) {
    return output.text.find('{') != std::string::npos;
  };
  if (std::ranges::none_of(stage.job.definition.outputs, has_placeholder)) return 0;
  return stage.ComputeUnitChecksum(member_index);
}

}  // namespace

bool NeedsResultBytes(const StudyGraph& graph, uint32_t stage_index) {
  const StageNode& node = graph.GetNode(stage_index);
  return !node.readers.empty() || !node.stored_fields.empty() || !node.tested_conditions.empty();
}

ResultFacts ReadResultFacts(const StudyGraph& graph, MemberId member, const TypePtr& type, ByteView packed,
                            BlobLayout& layout) {
  const StageDefinition& stage = graph.GetStage(member.stage_index);
  const StageNode& node = graph.GetNode(member.stage_index);
  ResultFacts facts;
  if (!NeedsResultBytes(graph, member.stage_index)) return facts;
  facts.fields.resize(stage.fields.size());
  const std::vector<StoredField> stored_fields = ListStoredFields(*type, packed);
  for (uint32_t index = 0; index < stage.fields.size(); ++index) {
    const StageField& field = stage.fields[index];
    // A restoration compares the other fields too.
    if (node.stored_fields.empty() && std::ranges::count(node.referenced_fields, index) == 0) continue;
    ResultFacts::Field& field_facts = facts.fields[index];
    if (!field.file_field_name.empty()) field_facts.digest = ComputeNameDigest(stage, member.index);
    for (const std::string* name : {&field.name, &field.file_field_name}) {
      if (name->empty() || (name == &field.file_field_name && *name == field.name)) continue;
      const auto stored = std::ranges::find(stored_fields, *name, &StoredField::name);
      if (stored == stored_fields.end()) {
        field_facts.digest =
            ComputeValueDigest(LocateField(type, packed, *name), field.is_scalar, field_facts.digest);
        continue;
      }
      const BlobId& blob = stored->reference.id;
      field_facts.digest = ComputeChecksum(Serialize(blob.digest), field_facts.digest);
      field_facts.stored_size += GetDiskSize(blob);
      layout[blob.field_index] = index;
    }
  }
  for (const StudyCondition* condition : node.tested_conditions) {
    facts.condition_outcomes.push_back(condition->comparison.AcceptsNumber(
        ReadOperandNumber(condition->operand, type, packed), condition->operand.precision));
  }
  for (const StudyOperand* operand : node.ranked_operands) {
    const FieldNumber number = ReadOperandNumber(*operand, type, packed);
    facts.ranked_keys.push_back(number.is_missing ? NAN : number.value);
  }
  return facts;
}

}  // namespace metacomm
