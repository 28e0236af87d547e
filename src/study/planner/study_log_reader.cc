#include "study/planner/study_log_reader.h"

#include "study/folds/study_folds.h"

namespace metacomm {

StudyLogReader::StudyLogReader(LogDirectory directory, StudyPlanner& planner)
    : directory_(std::move(directory)),
      planner_(planner),
      layouts_(planner.graph().stage_count()),
      stage_results_(layouts_.size()) {}

void StudyLogReader::ReplayLog(const LogState& state) {
  while (const std::optional<LogEntry> entry = scanner_.ReadEntry(state.end_position)) {
    if (entry->record.header.type == RecordType::kAddition) ReplayAddition(entry->record, state);
    HandleOutcome(*entry);
  }
  planner_.FinishReplay(state.job ? state.job->unit_count : 0);
}

void StudyLogReader::ReplayAddition(const Record& record, const LogState& state) {
  const auto addition = Deserialize<AdditionRecord>(record.body);
  if (addition.inputs.empty()) return;
  const auto study_record = Deserialize<StudyRecord>(addition.inputs);
  const RangeSet units(addition.first_unit, addition.end_unit);
  RangeSet removed_units = units.Intersect(state.withdrawn_units);
  const RangeSet discarded_units =
      state.generations.SelectDiscardedAfter(units.Subtract(removed_units), record.position);
  discarded_units_.Insert(discarded_units);
  removed_units.Insert(discarded_units);
  planner_.AddLoggedUnits(addition.first_unit, study_record, removed_units);
  AddBlobReleases(study_record.releases, logged_releases_);
}

void StudyLogReader::FollowLog(uint64_t end_position) {
  while (const std::optional<LogEntry> entry = scanner_.ReadEntry(end_position)) {
    const Record& record = entry->record;
    if (record.header.type == RecordType::kGeneration) {
      const RangeSet logged_units(0, scanner_.state().job.value().unit_count);
      planner_.RemoveUnits(
          Deserialize<GenerationRecord>(record.body).discarded_units.Intersect(logged_units));
    }
    HandleOutcome(*entry);
  }
}

void StudyLogReader::HandleOutcome(const LogEntry& entry) {
  if (entry.units.empty()) return;
  if (entry.failure) return planner_.HandleFailure(entry.failure->unit_id, entry.failure->message);
  const ResultBatch& batch = *entry.batch;
  if (batch.fragment) {
    const uint64_t unit_id = entry.units.front();
    std::vector<uint64_t>& positions = fragment_positions_[unit_id] = entry.positions;
    SharedBytes bytes;
    return HandleResult(unit_id, entry, batch.cost.GetResultCost(0).duration, [&] {
      bytes = PositionReader(directory_).ReadFragments(unit_id, positions).bytes;
      return bytes.view();
    });
  }
  size_t index = 0;
  batch.ForEachResult([&](uint64_t unit_id, ByteView result) {
    HandleResult(unit_id, entry, batch.cost.GetResultCost(index++).duration, [&] { return result; });
  });
}

template <typename Function>
void StudyLogReader::HandleResult(uint64_t unit_id, const LogEntry& entry, Duration duration,
                                  Function&& read_bytes) {
  if (unit_id >= planner_.unit_count()) return;
  if (unit_id >= positions_.size()) positions_.resize(unit_id + 1);
  positions_[unit_id] = entry.record.position;
  const std::optional<MemberId> member = planner_.FindMember(unit_id);
  if (!member) {
    if (!planner_.summaries().open_units().Contains(unit_id)) return;
    FoldOutcome outcome =
        DecodeFoldResult({GetType(entry.batch->type_id), SharedBytes(nullptr, read_bytes())});
    return planner_.HandleFoldResult(unit_id, outcome);
  }
  if (!planner_.GetOpenUnits(member->stage_index).Contains(unit_id)) return;
  ++stage_results_[member->stage_index].result_count;
  stage_results_[member->stage_index].total_seconds += ToSeconds(duration);
  stage_results_[member->stage_index].latest_units[entry.batch->site] = unit_id;
  BlobLayout& layout = layouts_[member->stage_index];
  ResultFacts facts = ReadResultFacts(
      planner_.graph(), *member, GetType(entry.batch->type_id),
      NeedsResultBytes(planner_.graph(), member->stage_index) ? read_bytes() : ByteView(), layout);
  facts.site = entry.batch->site;
  planner_.HandleResult(unit_id, facts);
}

const TypePtr& StudyLogReader::GetType(uint64_t type_id) {
  TypePtr& type = types_[type_id];
  if (!type) type = ParseType(scanner_.state().types.at(type_id));
  return type;
}

StudyLogReader::ResultLocation StudyLogReader::LocateResult(uint64_t unit_id) const {
  const auto fragments = fragment_positions_.find(unit_id);
  return {unit_id,
          fragments != fragment_positions_.end() ? fragments->second : std::vector{positions_.at(unit_id)},
          position()};
}

std::optional<uint32_t> StudyLogReader::FindBlobField(uint32_t stage_index, uint32_t blob_index) const {
  const auto field = layouts_[stage_index].find(blob_index);
  return field == layouts_[stage_index].end() ? std::nullopt : std::optional(field->second);
}

void StudyLogReader::AddBlobReleases(const FieldReleases& fields, BlobReleases& releases) const {
  for (const auto& [field, units] : fields) {
    for (const auto& [blob_index, field_index] : layouts_.at(field.stage_index)) {
      if (field_index == field.field_index) releases[blob_index].Insert(units);
    }
  }
}

std::pair<uint64_t, SharedBytes> LocatedResultReader::ReadResult(
    const StudyLogReader::ResultLocation& location) {
  if (!reader_ || std::ranges::max(location.positions) >= committed_position_)
    reader_.emplace(directory_, committed_position_ = location.committed_position);
  if (location.positions.size() > 1) {
    StoredResult result = reader_->ReadFragments(location.unit_id, location.positions);
    return {result.type_id, std::move(result.bytes)};
  }
  if (location.positions.front() != batch_position_) {
    const ResultBatch batch =
        ParseResultBatch(reader_->ReadRecord(location.positions.front(), RecordType::kBatch).body);
    results_.clear();
    batch.ForEachResult(
        [&](uint64_t unit_id, ByteView result) { results_[unit_id] = batch.payload.Slice(result); });
    batch_position_ = location.positions.front();
    type_id_ = batch.type_id;
  }
  return {type_id_, results_.at(location.unit_id)};
}

}  // namespace metacomm
