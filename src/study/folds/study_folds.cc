#include "study/folds/study_folds.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/text.h"
#include "store/blob_disk_size.h"
#include "study/folds/fold_runner.h"

namespace metacomm {
namespace {

uint64_t ComputeSummaryKey(const StudySummary& summary) {
  return ComputeChecksum(
      Serialize(std::pair(std::pair(summary.name, summary.field.stage_index), summary.definition)));
}

const MemberTable& GetSummaryTable(const StudyDefinition& study, const StudySummary& summary) {
  return study.stages[summary.field.stage_index].job.members;
}

double ReadSummaryWeight(const MemberTable& table, const StudySummary& summary, uint64_t member_index) {
  return summary.weight_column
             ? ParseNumber<double>(table.GetCell(member_index, *summary.weight_column)).value()
             : 1;
}

// An empty `name` selects the first.
BlobReference FindStoredField(const UpstreamResult& result, const std::string& name = "") {
  for (const StoredField& field : ListStoredFields(*result.type, result.bytes)) {
    if (name.empty() || field.name == name) return field.reference;
  }
  throw Error(ErrorCode::kCorruption, "an input of a fold lacks its stored field " + name);
}

std::vector<BlobReference> ListSegments(const UpstreamResult& result) {
  std::vector<BlobReference> segments;
  for (const StoredField& field : ListStoredFields(*result.type, result.bytes))
    segments.push_back(field.reference);
  return segments;
}

}  // namespace

std::vector<size_t> ListFoldedSummaries(const StudyDefinition& study) {
  std::vector<size_t> indices;
  for (size_t index = 0; index < study.summaries.size(); ++index) {
    if (study.GetField(study.summaries[index].field).store != StageField::Store::kMaster)
      indices.push_back(index);
  }
  return indices;
}

std::vector<FoldedSummary> DescribeFoldedSummaries(const StudyDefinition& study) {
  std::vector<FoldedSummary> summaries;
  for (const size_t index : ListFoldedSummaries(study)) {
    const StudySummary& summary = study.summaries[index];
    const MemberTable& table = GetSummaryTable(study, summary);
    FoldedSummary& folded =
        summaries.emplace_back(FoldedSummary{ComputeSummaryKey(summary), table.row_count()});
    const SummaryDefinition& definition = summary.definition;
    folded.uses_floors =
        !definition.ranks.empty() || (!definition.return_periods.empty() && definition.probabilities.empty());
    for (uint64_t row = 0; summary.weight_column && row < table.row_count(); ++row)
      folded.weights.push_back(ReadSummaryWeight(table, summary, row));
    if (!summary.maximum_by_column) continue;
    const RowGroups groups(table, *summary.maximum_by_column);
    for (uint64_t row = 0; row < table.row_count(); ++row)
      folded.group_indices.push_back(groups.GetGroupIndex(row));
  }
  return summaries;
}

Bytes BuildFoldInput(const StudyDefinition& study, const FoldPlan& plan, const JobResultReader& read_result,
                     const std::function<FoldPlan(uint64_t unit_id)>& read_plan) {
  const auto summary = std::ranges::find(study.summaries, plan.summary_key, ComputeSummaryKey);
  METACOMM_CHECK(summary != study.summaries.end());
  const MemberTable& table = GetSummaryTable(study, *summary);
  FoldInput input{plan.kind, summary->name,    summary->definition, {}, {},
                  {},        plan.chunk_index, plan.chunk_count};
  std::map<std::string_view, size_t> group_positions;
  const auto add_array = [&](uint64_t member_index, const BlobReference& reference) {
    size_t position = input.members.size();
    if (summary->maximum_by_column)
      position =
          group_positions.try_emplace(table.GetCell(member_index, *summary->maximum_by_column), position)
              .first->second;
    if (position == input.members.size())
      input.members.push_back({{}, ReadSummaryWeight(table, *summary, member_index)});
    input.members[position].arrays.push_back({member_index, reference});
  };
  auto member_unit_id = plan.member_unit_ids.begin();
  plan.members.ForEach([&](uint64_t member_index) {
    add_array(member_index,
              FindStoredField(read_result(*member_unit_id++), study.GetField(summary->field).name));
  });
  for (const uint64_t unit_id : plan.input_unit_ids) {
    const UpstreamResult result = read_result(unit_id);
    FoldPlan source = read_plan(unit_id);
    if (source.kind != FoldPlan::Kind::kGroupMaximum) {
      input.partials.push_back(ListSegments(result));
      continue;
    }
    while (source.members.empty()) source = read_plan(source.input_unit_ids.at(0));
    add_array(source.members.front(), FindStoredField(result));
  }
  if (plan.floor_unit_id) input.floor = ListSegments(read_result(*plan.floor_unit_id));
  return Serialize(input);
}

FoldOutcome DecodeFoldResult(const UpstreamResult& result) {
  if (const std::vector<StoredField> fields = ListStoredFields(*result.type, result.bytes); !fields.empty()) {
    FoldOutcome outcome{fields[0].reference.site};
    for (const StoredField& field : fields) outcome.size += GetDiskSize(field.reference.id);
    return outcome;
  }
  const ByteView contents = result.bytes.view().subspan(kArrayLengthSize);
  if (result.type->fields().at(0).name == kFoldRefusalField)
    return {.refusal = std::string(AsText(contents))};
  return {.size = contents.size()};
}

}  // namespace metacomm
