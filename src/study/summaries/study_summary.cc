#include "study/summaries/study_summary.h"

#include "base/checksum.h"
#include "study/folds/study_folds.h"
#include "summary/stored_fold.h"

namespace metacomm {
namespace {

// Lets `results` have the field, whose blobs may be deleted, for the one unit of the grid. Its values are
// zeros.
void IncludeGrid(RunResults& results, const std::string& field_name, const FieldGrid& grid) {
  const uint64_t type_id = results.logged_reader().ReadResult(grid.unit_id).type_id;
  const TypePtr type = RestoreType(ParseType(results.state().types.at(type_id)));
  const Field& field = *std::ranges::find(type->fields(), field_name, &Field::name);
  results.IncludePlaceholder(field_name, grid.DescribeZeros(*field.type));
}

}  // namespace

StudySummaryReader::StudySummaryReader(StudySnapshot& snapshot, size_t summary_index)
    : snapshot_(snapshot), summary_(snapshot.study().summaries.at(summary_index)) {
  const std::vector<size_t> folded_summaries = ListFoldedSummaries(snapshot.study());
  if (const auto entry = std::ranges::find(folded_summaries, summary_index); entry != folded_summaries.end())
    folded_index_ = entry - folded_summaries.begin();
  const StudyState& state = snapshot.state();
  const RangeSet incomplete_members = state.ListIncompleteMembers(summary_.field.stage_index);
  for (uint32_t index = 0; index < snapshot.study().stages[summary_.field.stage_index].unit_count();
       ++index) {
    const SummaryRole role = state.GetSummaryRole(summary_index, index);
    pending_count_ += role == SummaryRole::kPending ? 1 : 0;
    if (role == SummaryRole::kSkipped) units_.skipped.Insert(index);
    if (role == SummaryRole::kOmitted) units_.omitted.Insert(index);
    if ((role == SummaryRole::kCounted || role == SummaryRole::kSkipped) &&
        incomplete_members.Contains(index))
      units_.incomplete.Insert(index);
    if (role != SummaryRole::kCounted) continue;
    ++committed_count_;
    if (!folded_index_) units_.saved.Insert(index);
  }
  if (folded_index_) units_.saved = state.GetFoldPlanner().ListMembersAtMaster(*folded_index_);
}

bool StudySummaryReader::IsFinal() const {
  return pending_count_ == 0 && units_.saved.size() == committed_count_ &&
         (units_.omitted.empty() || snapshot_.study().allows_failures);
}

uint64_t StudySummaryReader::ComputeChecksum() const {
  ByteWriter writer;
  // A takeover and a recovery use the ids of the units that they have given up again.
  const LogState& log = snapshot_.reader().state();
  for (const uint64_t value : {log.run_id, log.takeover_count, log.gap_count}) writer.WriteVarint(value);
  WriteValue(writer, summary_);
  for (const RangeSet* units : {&units_.saved, &units_.skipped, &units_.omitted}) units->Write(writer);
  if (!units_.incomplete.empty()) units_.incomplete.Write(writer);
  // A member that is computed again gets another unit.
  units_.saved.ForEach([&](uint64_t index) {
    writer.WriteVarint(
        snapshot_.state().FindUnit({summary_.field.stage_index, static_cast<uint32_t>(index)}).value());
  });
  const MemberTable& table = snapshot_.study().stages[summary_.field.stage_index].job.members;
  return metacomm::ComputeChecksum(writer.bytes(), table.ComputeRowChecksum(table.row_count()));
}

ByteSource StudySummaryReader::OpenPartial(const std::vector<uint64_t>& chunk_unit_ids) const {
  const auto latest_chunk = std::make_shared<std::pair<uint64_t, SharedBytes>>(UINT64_MAX, SharedBytes());
  std::vector<ByteSource> chunks;
  chunks.reserve(chunk_unit_ids.size());
  for (const uint64_t unit_id : chunk_unit_ids) {
    chunks.push_back({snapshot_.state().GetFolds().at(unit_id).outcome.value().size,
                      [=, &reader = snapshot_.reader()](uint64_t offset, uint64_t size) {
                        if (latest_chunk->first != unit_id)
                          *latest_chunk = {unit_id, reader.ReadResult(unit_id).bytes};
                        return latest_chunk->second.Slice(kArrayLengthSize + offset, size);
                      }});
  }
  return ByteSource::Concatenate(std::move(chunks));
}

SummarySet StudySummaryReader::ComputeSummary(RunResults& results, const SummaryResources& resources) const {
  const std::string& field_name = snapshot_.study().GetField(summary_.field).name;
  SummarySet summaries{
      units_, {.definition = summary_.definition, .resources = resources, .accepts_zero_weight = true}};
  if (!folded_index_) {
    results.RestrictLayouts(units_.saved);
    results.RestoreShapes();
    summaries.fields.push_back(
        SummarizeField(results, units_, FindNumericVariable(results, field_name), summaries.options));
    return summaries;
  }
  FieldFolder folder(summary_.definition, {resources.thread_count}, resources.temporary_directory);
  for (const std::vector<uint64_t>& chunk_unit_ids :
       snapshot_.state().GetFoldPlanner().ListPartialsAtMaster(*folded_index_))
    folder.AddPartial(OpenPartial(chunk_unit_ids));
  folder.AddSkippedMembers(SummaryMembers(summary_.definition, results.GetMembers(), units_));
  SummaryMaps maps = folder.ComputeMaps();
  IncludeGrid(results, field_name, folder.grid());
  const RangeSet grid_units = RangeSet::Of(folder.grid().unit_id);
  results.RestrictLayouts(grid_units);
  results.RestoreShapes();
  FieldSummary& field = summaries.fields.emplace_back(
      DescribeField(results, grid_units, FindNumericVariable(results, field_name), false));
  METACOMM_CHECK(field.CountElements() == maps.element_count());
  field.member_count = units_.saved.size();
  field.maps = std::move(maps);
  return summaries;
}

}  // namespace metacomm
