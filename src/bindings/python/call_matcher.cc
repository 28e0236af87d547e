#include "bindings/python/call_matcher.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "base/checksum.h"
#include "bindings/python/call_comparison.h"
#include "bindings/python/call_protocol.h"
#include "result_log/reader/log_view.h"
#include "result_log/reader/position_reader.h"
#include "wire/directory_layout.h"

namespace metacomm::python {
namespace {

// A record of submitted calls ends at this size.
constexpr size_t kRecordSize = size_t{1} << 20;
// A request ends at this size.
constexpr size_t kRequestSize = size_t{32} << 20;

}  // namespace

CallMatcher::CallMatcher(std::string output_directory, StoredCall first_call, Options options,
                         Visitor visitor)
    : output_directory_(std::move(output_directory)),
      directory_(GetPosixFileSystem(), output_directory_ + "/" + kResultLogDirectory),
      first_call_(std::move(first_call)),
      accepts_changes_(options.accepts_changes),
      recomputes_(options.recomputes),
      visitor_(std::move(visitor)),
      scanner_(directory_) {}

CallMatcher::CallKey CallMatcher::ComputeKey(uint64_t definition_key, uint64_t thread_key,
                                             const InputBlock& rows) {
  const Bytes bytes = Serialize(std::pair(std::pair(definition_key, thread_key), rows));
  return {ComputeChecksum(bytes), ComputeChecksum(bytes, 0x9e3779b97f4a7c15)};
}

void CallMatcher::ReadLog() {
  uint64_t end_position = directory_.ReadCommitPoint().position;
  if (state().end_position == 0)
    end_position =
        std::max(end_position, directory_.ReadSnapshot().value_or(LogSnapshot()).state.end_position);
  while (const std::optional<LogEntry> entry = scanner_.ReadEntry(end_position)) {
    const RecordType type = entry->record.header.type;
    if (type == RecordType::kAddition) ReadAddition(entry->record);
    if (type == RecordType::kGeneration) ReadGeneration();
    if (type == RecordType::kObservation) {
      remote_files_.AddRecord(
          Deserialize<LoggedObservation>(Deserialize<ObservationRecord>(entry->record.body).contents));
    }
    if (type == RecordType::kEpoch && endpoint_) endpoint_->address = {};
    if (entry->units.empty()) continue;
    outcome_positions_.resize(std::max<uint64_t>(outcome_positions_.size(), entry->units.back() + 1));
    entry->units.ForEach([&](uint64_t unit_id) { outcome_positions_[unit_id] = entry->record.position; });
    if (entry->positions.size() > 1) fragment_positions_[entry->units.front()] = entry->positions;
    VisitOutcomes(*entry, entry->units.Intersect(awaited_units_));
  }
}

void CallMatcher::ReadAddition(const Record& record) {
  const auto [first_unit, end_unit, calls] = ParseLoggedCalls(record);
  if (calls.endpoint) endpoint_ = calls.endpoint;
  if (calls.sequence_number > 0 && calls.sequence_number <= sequential_calls_.size() + 1) {
    sequential_calls_.resize(calls.sequence_number - 1);
    sequential_calls_.push_back({first_unit, record.position, calls.thread_key});
  }
  uint64_t unit_id = first_unit;
  for (const InputBlock& rows : calls.calls) {
    if (const auto sent = assigned_parts_.find(unit_id + rows.unit_count); sent != assigned_parts_.end()) {
      sent->second->rows.payload = {};
    } else {
      AddUnclaimedCall(ComputeKey(calls.definition_key, calls.thread_key, rows),
                       {unit_id, unit_id + rows.unit_count});
    }
    unit_id += rows.unit_count;
  }
}

void CallMatcher::AddUnclaimedCall(const CallKey& key, UnitRange units) {
  unclaimed_calls_.emplace(key, units);
  unclaimed_units_.Insert(units.begin, units.end);
}

// A script may rightly make other calls from the new outcomes of retried units.
void CallMatcher::ReadGeneration() {
  const RangeSet& units = state().generations.generations().back().record.discarded_units;
  while (!units.empty() && !sequential_calls_.empty() && sequential_calls_.back().first_unit > units.front())
    sequential_calls_.pop_back();
}

void CallMatcher::VisitOutcomes(const LogEntry& entry, const RangeSet& units) {
  if (units.empty()) return;
  if (entry.failure) return VisitOutcome(units.front(), 0, AsBytes(entry.failure->message));
  if (entry.batch->fragment) {
    const StoredResult result =
        PositionReader(directory_).ReadFragments(units.front(), fragment_positions_.at(units.front()));
    return VisitOutcome(units.front(), result.type_id, result.bytes);
  }
  entry.batch->ForEachResult([&](uint64_t unit_id, ByteView result) {
    if (units.Contains(unit_id)) VisitOutcome(unit_id, entry.batch->type_id, result);
  });
}

void CallMatcher::VisitLoggedOutcomes(const RangeSet& units) {
  std::map<uint64_t, RangeSet> units_by_position;
  units.ForEach([&](uint64_t unit_id) {
    if (state().HasOutcome(unit_id)) units_by_position[outcome_positions_[unit_id]].Insert(unit_id);
  });
  if (units_by_position.empty()) return;
  PositionReader reader(directory_);
  for (const auto& [position, record_units] : units_by_position) {
    if (state().failed_units.Contains(record_units.front())) {
      VisitOutcomes(
          {.failure = Deserialize<UnitFailure>(reader.ReadRecord(position, RecordType::kFailure).body)},
          record_units);
    } else {
      VisitOutcomes({.batch = reader.ReadBatch(position)}, record_units);
    }
  }
}

void CallMatcher::VisitOutcome(uint64_t unit_id, uint64_t type_id, ByteView value) {
  const auto assigned = assigned_parts_.upper_bound(unit_id);
  Part& part = *assigned->second;
  awaited_units_.Erase(unit_id);
  visitor_.handle_outcome({part.call_id, part.rows.first_unit + unit_id - *part.first_unit, unit_id,
                           outcome_positions_[unit_id], type_id, value});
  if (--part.remaining_count > 0) return;
  assigned_parts_.erase(assigned);
  parts_.erase({part.call_id, part.rows.first_unit});
}

void CallMatcher::AddCall(uint64_t call_id, StoredCall call, CallKind kind, const UnitClass& unit_class,
                          uint64_t thread_key) {
  is_sequential_ = is_sequential_ && kind == CallKind::kSequentialMap;
  if (kind == CallKind::kSequentialMap && !is_sequential_) kind = CallKind::kMap;
  bool uses_first_function = call.code_digests == first_call_.code_digests && !call.has_undigested_variables;
  if (uses_first_function) {
    const uint64_t checksum = ComputeChecksum(call.definition.function);
    if (!first_function_checksum_) first_function_checksum_ = checksum;
    uses_first_function = first_function_checksum_ == checksum;
  }
  AddedCall added{call_id, std::move(call), kind, uses_first_function, unit_class, thread_key};
  if (kind == CallKind::kSubmitted) return SplitCall(added);
  // Only the log shows whether it is in a file.
  added_calls_.push_back(std::move(added));
}

void CallMatcher::AddPart(Part part) {
  part.remaining_count = part.rows.unit_count;
  const PartId id(part.call_id, part.rows.first_unit);
  parts_.emplace_hint(parts_.end(), id, std::move(part));
  unsent_parts_.insert(unsent_parts_.end(), id);
}

// A pickled function differs between processes, so the keys come from its digests.
CallMatcher::Definition CallMatcher::MakeDefinition(const AddedCall& added) const {
  const StoredCall& call = added.call;
  const ByteView options = AsBytes(call.definition.options);
  const uint64_t own_key = 1 | ComputeChecksum(options, ComputeChecksum(Serialize(call.code_digests)));
  const uint64_t first_function_key =
      call.definition.options == first_call_.definition.options ? 0 : 1 | ComputeChecksum(options, 0);
  if (added.uses_first_function) {
    const SharedBytes contents = SerializeChangedDefinition(first_call_, call);
    return {first_function_key, own_key, ComputeChecksum(contents), false, {call.code_digests, contents}};
  }
  const SharedBytes contents = Serialize(call.definition);
  return {own_key,
          call.code_digests == first_call_.code_digests ? first_function_key : own_key,
          ComputeChecksum(contents),
          call.has_variable_values,
          {call.code_digests, contents}};
}

void CallMatcher::SplitCall(const AddedCall& added) {
  const StoredCall& call = added.call;
  const auto definition = std::make_shared<Definition>(MakeDefinition(added));
  definition->unit_class = added.unit_class;
  definition->thread_key = added.thread_key;
  const auto add_rows = [&](uint64_t call_id, const InputBlock& rows) {
    AddPart({call_id, added.kind == CallKind::kSequentialMap ? ++sequence_number_ : 0, definition, rows,
             ComputeKey(definition->key, added.thread_key, rows),
             ComputeKey(definition->alternative_key, added.thread_key, rows), call.clearing_id});
  };
  const CallRows rows(call);
  if (added.kind == CallKind::kSubmitted) {
    for (uint64_t index = 0; index < call.row_count; ++index)
      add_rows(added.call_id + index, {0, 1, {}, call.columns.front().Slice(rows.GetCell(index, 0))});
    return;
  }
  const auto append_row = [&](uint64_t index, Bytes& output) { rows.AppendRow(index, output); };
  for (const InputBlock& block : MakeInputBlocks({0, call.row_count}, append_row))
    add_rows(added.call_id, block);
}

bool CallMatcher::MatchCallFile(const AddedCall& added) {
  if (!state().job || next_file_unit_ >= state().job->round_ends.back()) return false;
  const std::optional<StoredCall> stored = ReadCall(GetCallPath(output_directory_, next_file_unit_));
  const std::string refusal =
      stored ? DescribeRefusal(output_directory_, next_file_unit_, *stored, added.call) : "";
  if (!stored || (!refusal.empty() && (accepts_changes_ || added.kind != CallKind::kSequentialMap))) {
    next_file_unit_ = UINT64_MAX;
    return false;
  }
  if (!refusal.empty()) {
    visitor_.handle_refusal(added.call_id, refusal);
    return true;
  }
  if (!accepts_changes_) changed_files_.merge(files_.ListChangedNamedFiles(state(), *stored));
  const uint64_t first_unit = std::exchange(next_file_unit_, next_file_unit_ + stored->row_count);
  const CallKey key(0, first_unit);
  AddUnclaimedCall(key, {first_unit, next_file_unit_});
  AddPart({.call_id = added.call_id, .rows = {0, static_cast<uint32_t>(stored->row_count)}, .key = key});
  return true;
}

void CallMatcher::AssignUnits(Part& part, uint64_t first_unit) {
  const uint64_t end_unit = first_unit + part.rows.unit_count;
  part.first_unit = first_unit;
  assigned_parts_[end_unit] = &part;
  awaited_units_.Insert(first_unit, end_unit);
  if (part.call_id < released_call_id_) open_unit_count_ = std::max(open_unit_count_, end_unit);
}

bool CallMatcher::ClaimUnits(Part& part, const CallKey& key, RangeSet& claimed_units) {
  for (auto call = unclaimed_calls_.lower_bound(key); call != unclaimed_calls_.end() && call->first == key;) {
    const RangeSet units(call->second.begin, call->second.end);
    call = unclaimed_calls_.erase(call);
    unclaimed_units_.Erase(units);
    const RangeSet withdrawn_units = units.Intersect(state().withdrawn_units);
    // Restoring a unit begins a generation, which only saved results are worth.
    const bool is_cancelled = withdrawn_units == units && units.Intersect(state().saved_units).empty() &&
                              !deferred_units_.Contains(units.front());
    if (is_cancelled || cancelled_units_.Contains(units.front())) continue;
    restored_units_.Insert(withdrawn_units);
    claimed_units.Insert(units);
    // A check may repeat a saved unit.
    if (part.definition) claimed_classes_[part.definition->unit_class].Insert(units);
    part.rows.payload = {};
    part.key = key;
    AssignUnits(part, units.front());
    return true;
  }
  return false;
}

std::string CallMatcher::DescribeDifference(const Part& part) const {
  const auto [first_unit, position, thread_key] = sequential_calls_[part.sequence_number - 1];
  PositionReader reader(directory_);
  const CallRecord stored = ParseLoggedCalls(reader.ReadRecord(position, RecordType::kAddition)).record;
  const InputBlock& rows = stored.calls.at(0);
  const std::string subject = DescribeCall(output_directory_, first_unit - rows.first_unit);
  if (rows.first_unit != part.rows.first_unit || rows.unit_count != part.rows.unit_count)
    return FormatInputRefusal(
        subject, fmt::format("had {} inputs, and now has {}", rows.GetEndUnit(), part.rows.GetEndUnit()));
  for (uint64_t index = rows.first_unit; index < rows.GetEndUnit(); ++index) {
    if (!std::ranges::equal(rows.GetInput(index), part.rows.GetInput(index)))
      return FormatInputRefusal(subject, DescribeOtherInput(index));
  }
  const auto stored_digests =
      stored.definition_key == 0
          ? first_call_.code_digests
          : ParseLoggedCalls(reader.ReadRecord(stored.definition_position, RecordType::kAddition))
                .record.definition.value()
                .code_digests;
  std::set<std::string> changes = ListChangedCode(stored_digests, part.definition->contents.code_digests);
  if (changes.empty()) changes.insert(kOptionsChange);
  return FormatChangeRefusal(subject, changes);
}

void CallMatcher::CompareFiles(const RangeSet& claimed_units) {
  const auto get_position = [&](uint64_t unit_id) {
    return state().HasOutcome(unit_id) ? outcome_positions_[unit_id] : 0;
  };
  uint64_t last_position = 0;
  claimed_units.ForEach(
      [&](uint64_t unit_id) { last_position = std::max(last_position, get_position(unit_id)); });
  changed_files_.merge(files_.ListChangedVersions(state(), claimed_units, [&](uint64_t unit_id) {
    return state().HasOutcome(unit_id) && get_position(unit_id) <= last_position;
  }));
}

void CallMatcher::MatchCalls() {
  for (; !added_calls_.empty(); added_calls_.pop_front()) {
    if (!MatchCallFile(added_calls_.front())) SplitCall(added_calls_.front());
  }
  RangeSet claimed_units;
  std::map<uint64_t, std::string> refusals;
  const auto find_first_unit = [&](const CallKey& key) {
    const auto call = unclaimed_calls_.lower_bound(key);
    return call != unclaimed_calls_.end() && call->first == key ? call->second.begin : UINT64_MAX;
  };
  std::erase_if(unsent_parts_, [&](const PartId& id) {
    Part& part = parts_.at(id);
    // The log may have equal calls under both keys. They match in its order.
    if (part.definition && find_first_unit(part.alternative_key) < find_first_unit(part.key) &&
        ClaimUnits(part, part.alternative_key, claimed_units))
      return true;
    if (ClaimUnits(part, part.key, claimed_units) ||
        (part.definition && ClaimUnits(part, part.alternative_key, claimed_units)))
      return true;
    if (!accepts_changes_ && part.sequence_number > 0 && part.sequence_number <= sequential_calls_.size() &&
        sequential_calls_[part.sequence_number - 1].thread_key == part.definition->thread_key)
      refusals.try_emplace(part.call_id, DescribeDifference(part));
    return false;
  });
  if ((!accepts_changes_ || recomputes_) && !claimed_units.empty()) CompareFiles(claimed_units);
  if (!changed_files_.empty()) {
    claimed_units.ForEach([&](uint64_t unit_id) {
      const Part& part = *assigned_parts_.upper_bound(unit_id)->second;
      if (refusals.contains(part.call_id)) return;
      std::string& message = refusals[part.call_id] =
          FormatChangeRefusal(DescribeCall(output_directory_, unit_id), changed_files_);
      if (recomputes_ && accepts_changes_) {
        message += fmt::format(
            ". This revision began with recompute=True, which therefore resumes it; `metacomm retry {0} "
            "--revision {1}` discards its results",
            output_directory_, state().generations.GetRevision());
      }
    });
  }
  for (const auto& [call_id, message] : refusals) {
    // The script may go on with the right call.
    if (const uint64_t number = parts_.lower_bound({call_id, 0})->second.sequence_number)
      sequence_number_ = number - 1;
    RemoveCall(call_id);
    visitor_.handle_refusal(call_id, message);
  }
  VisitLoggedOutcomes(claimed_units.Intersect(awaited_units_));
}

void CallMatcher::ReleaseCalls(uint64_t end_call_id) {
  for (auto part = parts_.lower_bound({released_call_id_, 0});
       part != parts_.end() && part->first.first < end_call_id; ++part) {
    if (const std::optional<uint64_t> first_unit = part->second.first_unit)
      open_unit_count_ = std::max(open_unit_count_, *first_unit + part->second.rows.unit_count);
  }
  released_call_id_ = end_call_id;
}

void CallMatcher::RemoveCall(uint64_t call_id) {
  for (auto entry = parts_.lower_bound({call_id, 0}); entry != parts_.end() && entry->first.first == call_id;
       entry = parts_.erase(entry)) {
    const Part& part = entry->second;
    unsent_parts_.erase(entry->first);
    if (!part.first_unit) continue;
    const UnitRange units{*part.first_unit, *part.first_unit + part.rows.unit_count};
    assigned_parts_.erase(units.end);
    awaited_units_.Erase(units.begin, units.end);
    if (units.end <= state().job.value().unit_count) AddUnclaimedCall(part.key, units);
  }
}

void CallMatcher::CancelCall(uint64_t call_id) {
  const auto part = parts_.find({call_id, 0});
  if (part != parts_.end() && part->second.first_unit) {
    for (RangeSet* units : {&cancelled_units_, &unsent_cancelled_units_})
      units->Insert(*part->second.first_unit);
  }
  RemoveCall(call_id);
}

void CallMatcher::AbandonCalls() {
  added_calls_.clear();
  while (!parts_.empty()) RemoveCall(parts_.begin()->first.first);
  is_sequential_ = false;
}

// The value of an environment variable may be a credential.
void CallMatcher::RestrictLogAccess() const {
  using std::filesystem::perms;
  for (const char* name : {kResultLogDirectory, kReplicasDirectory}) {
    std::error_code is_missing;
    std::filesystem::permissions(output_directory_ + "/" + name, perms::group_all | perms::others_all,
                                 std::filesystem::perm_options::remove, is_missing);
  }
}

PoolRequest CallMatcher::MakeRequest(uint64_t& unit_count) {
  PoolRequest request;
  const uint64_t file_version_id = unsent_parts_.empty() ? 0 : remote_files_.UpdateVersionId();
  for (size_t request_size = 0, record_size = 0; !unsent_parts_.empty() && request_size < kRequestSize;) {
    Part& part = parts_.at(unsent_parts_.extract(unsent_parts_.begin()).value());
    const Definition& definition = *part.definition;
    const uint64_t clearing_id = part.clearing_id + file_version_id;
    const bool is_new_definition =
        definition.key != 0 &&
        std::exchange(sent_checksums_[definition.key], definition.checksum) != definition.checksum;
    if (is_new_definition || request.records.empty() ||
        request.records.back().definition_key != definition.key ||
        request.records.back().clearing_id != clearing_id ||
        request.records.back().unit_class != definition.unit_class ||
        request.records.back().thread_key != definition.thread_key ||
        request.records.back().sequence_number + part.sequence_number > 0 || record_size >= kRecordSize) {
      request.records.push_back({.sequence_number = part.sequence_number,
                                 .definition_key = definition.key,
                                 .clearing_id = clearing_id,
                                 .unit_class = definition.unit_class,
                                 .thread_key = definition.thread_key});
      record_size = 0;
      if (is_new_definition) {
        if (definition.has_variable_values) RestrictLogAccess();
        request.records.back().definition = definition.contents;
        request_size += definition.contents.changed_definition.size();
      }
    }
    request.records.back().calls.push_back(part.rows);
    record_size += part.rows.payload.size();
    request_size += part.rows.payload.size();
    AssignUnits(part, std::exchange(unit_count, unit_count + part.rows.unit_count));
  }
  request.withdrawn_units = std::exchange(unsent_cancelled_units_, {});
  if (!unclaimed_units_.empty() && unclaimed_units_.front() < open_unit_count_) {
    const RangeSet units =
        ListUnclaimedUnits().Intersect({0, open_unit_count_}).Subtract(state().withdrawn_units);
    deferred_units_.Insert(units);
    request.withdrawn_units.Insert(units);
  }
  // The script may have claimed a unit before the log showed its withdrawal.
  restored_units_.Insert(deferred_units_.Intersect(awaited_units_));
  request.restored_units = restored_units_ = restored_units_.Intersect(state().withdrawn_units);
  request.claimed_classes = std::exchange(claimed_classes_, {});
  request.open_unit_count = open_unit_count_;
  return request;
}

void CallMatcher::HandleDisconnection() {
  const uint64_t unit_count = state().job ? state().job->unit_count : 0;
  for (auto sent = assigned_parts_.upper_bound(unit_count); sent != assigned_parts_.end();
       sent = assigned_parts_.erase(sent)) {
    sent->second->first_unit.reset();
    unsent_parts_.emplace(sent->second->call_id, sent->second->rows.first_unit);
  }
  awaited_units_.Erase(unit_count, INT64_MAX);
  // Other calls may get these unit ids. A cancelled call that the log turns out to have is then computed.
  cancelled_units_.Erase(unit_count, INT64_MAX);
  unsent_cancelled_units_ = cancelled_units_.Subtract(state().withdrawn_units);
  open_unit_count_ = std::min(open_unit_count_, unit_count);
  sent_checksums_.clear();
}

RangeSet CallMatcher::ListUnclaimedUnits() const {
  return unclaimed_units_.Subtract(state().saved_units).Subtract(state().failed_units);
}

}  // namespace metacomm::python
