#include "study/planner/study_log_reader.h"

#include <ranges>
#include <utility>

#include "study/folds/study_folds.h"

namespace metacomm {

StudyLogReader::StudyLogReader(LogDirectory directory, StudyPlanner& planner, size_t index_block_size)
    : directory_(std::move(directory)),
      planner_(planner),
      index_block_size_(index_block_size),
      layouts_(planner.graph().stage_count()),
      stage_results_(layouts_.size()) {}

void StudyLogReader::ReplayLog(const LogState& state) {
  type_descriptions_ = state.types;
  planner_.SetFinalResults(state.final_results);
  index_.emplace(directory_, planner_.graph().study(), state, index_block_size_);
  uint64_t scan_position = 0, indexed_position = 0;
  while (const std::optional<PlannerIndexBlock> block = index_->ReadBlock(state.end_position)) {
    ReplayBlock(*block, state);
    std::tie(scan_position, indexed_position) = std::pair(block->scan_position, block->end_position);
  }
  scanner_.emplace(directory_, scan_position);
  while (const std::optional<LogEntry> entry = scanner_->ReadEntry(state.end_position)) {
    const Record& record = entry->record;
    if (record.position < indexed_position) continue;
    if (record.header.type == RecordType::kAddition)
      ReplayReleases(ReplayAddition(record.position, record.body, state));
    HandleEntry(*entry);
  }
  planner_.FinishReplay(logged_unit_count_ = state.job ? state.job->unit_count : 0);
  planner_.DiscardUnits(discarded_units_);
}

FieldReleases StudyLogReader::ReplayAddition(uint64_t position, const SharedBytes& body,
                                             const LogState& state) {
  const auto addition = Deserialize<AdditionRecord>(body);
  if (addition.inputs.empty()) return {};
  auto study_record = Deserialize<StudyRecord>(addition.inputs);
  FieldReleases releases = std::exchange(study_record.releases, {});
  const RangeSet units(addition.first_unit, addition.end_unit);
  RangeSet removed_units = units.Intersect(state.withdrawn_units);
  const RangeSet discarded_units =
      state.generations.SelectDiscardedAfter(units.Subtract(removed_units), position);
  discarded_units_.Insert(discarded_units);
  removed_units.Insert(discarded_units);
  planner_.AddLoggedUnits(addition.first_unit, study_record, removed_units);
  return releases;
}

void StudyLogReader::ReplayReleases(const FieldReleases& releases) {
  planner_.AddLoggedUnits(0, {.releases = releases}, {});
  AddBlobReleases(releases, logged_releases_);
}

void StudyLogReader::ReplayBlock(const PlannerIndexBlock& block, const LogState& state) {
  layouts_ = block.layouts;
  logged_unit_count_ = block.unit_count;
  FieldReleases releases;
  for (const auto& [position, body] : block.additions) {
    for (const auto& [field, units] : ReplayAddition(position, body, state)) releases[field].Insert(units);
  }
  for (ByteReader reader(block.outcomes); !reader.remaining().empty();) {
    outcome_.ReadFrom(reader);
    // The master that wrote the block has not lived to log the unit's withdrawal.
    if (outcome_.kind == LoggedOutcome::Kind::kUnreadResult && planner_.IsOpen(outcome_.unit_id)) {
      const std::vector<uint64_t>& fragments = outcome_.fragment_positions;
      const auto result =
          LocatedResultReader(directory_)
              .ReadResult({outcome_.unit_id, fragments.empty() ? std::vector{outcome_.position} : fragments,
                           block.end_position});
      DecodeResult(result.first, [&] { return result.second.view(); });
    }
    ApplyOutcome();
  }
  ReplayReleases(releases);
}

void StudyLogReader::FollowLog(uint64_t end_position) {
  while (const std::optional<LogEntry> entry = scanner_->ReadEntry(end_position)) {
    const Record& record = entry->record;
    if (record.header.type == RecordType::kGeneration) {
      planner_.DiscardUnits(
          Deserialize<GenerationRecord>(record.body).discarded_units.Intersect({0, logged_unit_count_}));
    }
    HandleEntry(*entry);
  }
}

void StudyLogReader::HandleEntry(const LogEntry& entry) {
  const Record& record = entry.record;
  if (record.header.type == RecordType::kAddition) {
    logged_unit_count_ = Deserialize<AdditionRecord>(record.body).end_unit;
    index_->AddAddition(record);
    is_job_changed_ = false;
  }
  is_job_changed_ |= record.header.type == RecordType::kJob;
  if (!entry.units.empty()) ReadOutcomes(entry);
  if (index_->IsBlockDue(record.GetEndPosition())) WriteIndexBlock(record);
}

void StudyLogReader::WriteIndexBlock(const Record& last_record) {
  const LogState& state = scanner_->state();
  uint64_t scan_position = state.end_position;
  for (const auto& [unit_id, results] : state.partial_results) {
    if (state.withdrawn_units.Contains(unit_id)) continue;
    for (const PartialResult& result : results)
      scan_position = std::min(scan_position, std::ranges::min(std::views::values(result.positions)));
  }
  index_->WriteBlock({.last_record_position = last_record.position,
                      .chained_hash = last_record.header.GetChainedHash(),
                      .end_position = state.end_position,
                      .scan_position = scan_position,
                      .unit_count = logged_unit_count_,
                      .layouts = layouts_});
}

void StudyLogReader::ReadOutcomes(const LogEntry& entry) {
  const auto finish_outcome = [&] {
    index_->AddOutcome(outcome_);
    ApplyOutcome();
  };
  if (entry.failure) {
    outcome_ = {LoggedOutcome::Kind::kFailure, entry.failure->unit_id};
    outcome_.message = entry.failure->message;
    return finish_outcome();
  }
  const ResultBatch& batch = *entry.batch;
  size_t result_index = 0;
  const auto read_result = [&](uint64_t unit_id, const auto& read_bytes) {
    outcome_ = {.unit_id = unit_id,
                .position = entry.record.position,
                .fragment_positions = batch.fragment ? entry.positions : std::vector<uint64_t>(),
                .duration = batch.cost.GetResultCost(result_index++).duration,
                .facts = {.site = batch.site}};
    if (planner_.IsOpen(unit_id)) DecodeResult(batch.type_id, read_bytes);
    finish_outcome();
  };
  if (batch.fragment) {
    SharedBytes bytes;
    return read_result(entry.units.front(), [&] {
      bytes = PositionReader(directory_).ReadFragments(entry.units.front(), entry.positions).bytes;
      return bytes.view();
    });
  }
  batch.ForEachResult(
      [&](uint64_t unit_id, ByteView result) { read_result(unit_id, [&] { return result; }); });
}

template <typename Function>
void StudyLogReader::DecodeResult(uint64_t type_id, Function&& read_bytes) {
  const std::optional<MemberId> member = planner_.FindMember(outcome_.unit_id);
  outcome_.kind = member ? LoggedOutcome::Kind::kMemberResult : LoggedOutcome::Kind::kFoldResult;
  if (!member) {
    outcome_.fold = DecodeFoldResult({GetType(type_id), SharedBytes(nullptr, read_bytes())});
    return;
  }
  const SiteIndex site = outcome_.facts.site;
  outcome_.facts =
      ReadResultFacts(planner_.graph(), *member, GetType(type_id),
                      NeedsResultBytes(planner_.graph(), member->stage_index) ? read_bytes() : ByteView(),
                      layouts_[member->stage_index]);
  outcome_.facts.site = site;
}

void StudyLogReader::ApplyOutcome() {
  const uint64_t unit_id = outcome_.unit_id;
  if (outcome_.kind == LoggedOutcome::Kind::kFailure)
    return planner_.HandleFailure(unit_id, outcome_.message);
  if (unit_id >= planner_.unit_count()) return;
  if (unit_id >= positions_.size()) positions_.resize(planner_.unit_count());
  positions_[unit_id] = outcome_.position;
  if (!outcome_.fragment_positions.empty()) fragment_positions_[unit_id] = outcome_.fragment_positions;
  if (!planner_.IsOpen(unit_id)) return;
  if (outcome_.kind == LoggedOutcome::Kind::kFoldResult)
    return planner_.HandleFoldResult(unit_id, outcome_.fold);
  StageResults& results = stage_results_[planner_.FindMember(unit_id).value().stage_index];
  ++results.result_count;
  results.total_seconds += ToSeconds(outcome_.duration);
  results.latest_units[outcome_.facts.site] = unit_id;
  outcome_.facts.seconds = ToSeconds(outcome_.duration);
  planner_.HandleResult(unit_id, outcome_.facts);
}

const TypePtr& StudyLogReader::GetType(uint64_t type_id) {
  TypePtr& type = types_[type_id];
  if (type) return type;
  const auto description = type_descriptions_.find(type_id);
  return type = description != type_descriptions_.end() ? ParseType(description->second)
                                                        : ParseType(scanner_->state().types.at(type_id));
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
    const ResultBatch batch = reader_->ReadBatch(location.positions.front());
    results_.clear();
    batch.ForEachResult(
        [&](uint64_t unit_id, ByteView result) { results_[unit_id] = batch.payload.Slice(result); });
    batch_position_ = location.positions.front();
    type_id_ = batch.type_id;
  }
  return {type_id_, results_.at(location.unit_id)};
}

}  // namespace metacomm
