#include "result_log/storage/log_replay.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "result_log/storage/compressed_batch.h"

namespace metacomm {
namespace {

bool IsSameExecution(const PartialResult& partial, const ResultBatch& batch) {
  return partial.rank == batch.rank && partial.incarnation == batch.incarnation &&
         partial.execution_id == batch.fragment->execution_id &&
         partial.result_size == batch.fragment->result_size && partial.type_id == batch.type_id;
}

template <typename Map>
void EraseUnits(Map& map, uint64_t begin, uint64_t end) {
  if (!map.empty()) map.erase(map.lower_bound(begin), map.lower_bound(end));
}

void MarkSaved(uint64_t begin, uint64_t end, LogState& state) {
  state.saved_units.Insert(begin, end);
  state.failed_units.Erase(begin, end);
  EraseUnits(state.attempts, begin, end);
  EraseUnits(state.fence_epochs, begin, end);
  EraseUnits(state.partial_results, begin, end);
}

void AddContextResults(const ResultBatch& batch, LogState& state) {
  const size_t round_count = state.job ? state.job->round_ends.size() : 0;
  state.contexts.AddResults(batch.context_id, batch.units,
                            round_count > 1 ? state.job->round_ends[round_count - 2] : 0);
}

void ApplyContext(const ContextRecord& record, LogState& state) {
  state.contexts.ApplyRecord(record);
  if (const auto unit_id = record.GetRepeatedUnit(); unit_id && state.saved_units.Contains(*unit_id))
    state.contexts.AddResults(record.id, RangeSet::Of(*unit_id), 0);
}

void CountSiteResults(const ResultBatch& batch, LogState& state) {
  state.site_saved_counts[batch.site] += batch.units.size();
  if (const Duration duration = batch.cost.GetTotalDuration(batch.units.size()); duration > 0s)
    state.site_saved_microseconds[batch.site] += duration / 1us;
}

void ApplyFragment(const ResultBatch& batch, uint64_t position, LogState& state, IndexBuilder& index) {
  const uint64_t unit_id = batch.units.front();
  const Fragment& fragment = *batch.fragment;
  auto& partials = state.partial_results[unit_id];
  auto partial = std::find_if(partials.begin(), partials.end(),
                              [&](const PartialResult& other) { return IsSameExecution(other, batch); });
  if (partial == partials.end()) {
    partial = partials.insert(
        partial, {batch.rank, batch.incarnation, fragment.execution_id, fragment.result_size, batch.type_id});
  }
  partial->positions.emplace(fragment.offset, position);
  if (uint64_t{partial->positions.size()} * kMaxBatchPayloadSize < fragment.result_size) return;
  for (const auto& [offset, fragment_position] : partial->positions) {
    index.AddEntry(IndexEntryKind::kResult, unit_id, fragment_position);
  }
  state.saved_size += fragment.result_size;
  CountSiteResults(batch, state);
  AddContextResults(batch, state);
  MarkSaved(unit_id, unit_id + 1, state);
}

void ApplyBatch(const ResultBatch& batch, size_t payload_size, uint64_t position, LogState& state,
                IndexBuilder& index) {
  if (batch.fragment) return ApplyFragment(batch, position, state, index);
  for (const auto& [begin, end] : batch.units.ranges()) {
    index.AddEntry(IndexEntryKind::kResult, begin, position);
    MarkSaved(begin, end, state);
  }
  state.saved_size += payload_size;
  CountSiteResults(batch, state);
  AddContextResults(batch, state);
}

void ApplyEpoch(const Record& record, LogState& state) {
  ByteReader reader(record.body);
  CheckFormatVersion(reader.ReadFixed<uint32_t>(), "the result log");
  const auto run_id = reader.ReadFixed<uint64_t>();
  if (!state.epochs.empty()) CheckRunId(run_id, state.run_id, "a part of the result log");
  state.run_id = run_id;
  state.steering.end.reset();
  state.epochs.push_back({reader.ReadFixed<uint64_t>(), record.position, record.header.GetChainedHash()});
}

void ApplyFailure(const Record& record, LogState& state, IndexBuilder& index) {
  const uint64_t unit_id = Deserialize<UnitFailure>(record.body).unit_id;
  if (unit_id >= INT64_MAX) throw Error(ErrorCode::kProtocol, "unit id out of range");
  if (state.saved_units.Contains(unit_id)) return;
  index.AddEntry(IndexEntryKind::kFailure, unit_id, record.position);
  state.failed_units.Insert(unit_id);
  state.attempts.erase(unit_id);
  state.fence_epochs.erase(unit_id);
  state.partial_results.erase(unit_id);
}

void DeductSiteCounts(const GenerationRecord& generation, uint64_t previous_saved_count, LogState& state) {
  uint64_t discarded_count = 0;
  for (const auto& [site, count] : generation.site_counts) discarded_count += count;
  const bool is_exact = state.saved_units.size() + discarded_count == previous_saved_count;
  const double kept_share =
      static_cast<double>(state.saved_units.size()) / static_cast<double>(previous_saved_count);
  for (auto& [site, count] : state.site_saved_counts) {
    const uint64_t previous_count = count;
    if (!is_exact) {
      count = std::llround(static_cast<double>(count) * kept_share);
    } else if (const auto entry = generation.site_counts.find(site); entry != generation.site_counts.end()) {
      count -= std::min(count, entry->second);
    }
    if (const auto time = state.site_saved_microseconds.find(site);
        time != state.site_saved_microseconds.end() && count < previous_count)
      time->second = time->second / previous_count * count;
  }
}

// The job keeps `round_count` rounds, and the responses below the last range of the discarded units.
void RemoveAddedUnits(const GenerationRecord& generation, LogState& state) {
  JobRecord& job = *state.job;
  if (generation.discarded_units.empty() ||
      (generation.round_count >= job.round_ends.size() && state.dependent_units.empty()))
    return;
  if (generation.round_count < job.round_ends.size()) job.round_ends.resize(generation.round_count);
  job.unit_count = std::min(job.unit_count, generation.discarded_units.ranges().back().first);
  if (!job.round_ends.empty()) job.unit_count = std::max(job.unit_count, job.round_ends.back());
  state.dependent_units.Erase(job.unit_count, INT64_MAX);
}

void RemoveAppliedRetries(LogState& state) {
  std::erase_if(state.steering.pending_retries,
                [&](const RetryRequest& request) { return state.generations.HasAppliedRequest(request.id); });
}

void ApplyGeneration(const Record& record, LogState& state) {
  const auto generation = Deserialize<GenerationRecord>(record.body);
  const bool is_retry = generation.request_id != 0;
  state.contexts.ApplyGeneration(generation.discarded_units,
                                 generation.revision != state.generations.GetRevision());
  if (generation.revision != state.generations.GetRevision()) state.fence_epochs.clear();
  state.generations.AddGeneration(generation, record.position, state.saved_units, state.failed_units);
  RemoveAppliedRetries(state);
  const uint64_t saved_count = state.saved_units.size();
  const uint64_t outcome_count = saved_count + state.failed_units.size();
  state.saved_units.Erase(generation.discarded_units);
  state.failed_units.Erase(generation.discarded_units);
  if (state.saved_units.size() + state.failed_units.size() < outcome_count)
    state.discard_position = record.position;
  if (state.saved_units.size() < saved_count) {
    state.saved_size = state.saved_size / saved_count * state.saved_units.size();
    DeductSiteCounts(generation, saved_count, state);
  }
  for (const auto& [begin, end] : generation.discarded_units.ranges()) {
    EraseUnits(state.attempts, begin, end);
    EraseUnits(state.fence_epochs, begin, end);
    EraseUnits(state.partial_results, begin, end);
  }
  if (state.job && generation.round_count > 0) RemoveAddedUnits(generation, state);
  // A retried unit must get the same input again, unless its round is planned again.
  state.inputs.ForgetUnits(is_retry && state.job ? RangeSet(state.job->unit_count, INT64_MAX)
                                                 : generation.discarded_units);
}

void ApplyInputs(const Record& record, LogState& state) {
  const auto inputs = Deserialize<InputsRecord>(record.body);
  state.inputs.ForgetUnits(inputs.forgotten_units);
  if (inputs.verified_version) state.inputs.verified_version = *inputs.verified_version;
  if (!state.job) return;
  for (const InputHash& hash : inputs.hashes) state.inputs.AddHash(hash, state.job->round_ends);
}

void ApplyRound(const Record& record, LogState& state) {
  const auto round = Deserialize<RoundRecord>(record.body);
  // After a gap, the job or an earlier round may be missing.
  if (!state.job || round.round_index > state.job->round_ends.size()) return;
  state.job->round_ends.resize(round.round_index);
  state.job->round_ends.push_back(round.end_unit);
  state.job->unit_count = round.end_unit;
}

void ApplyAddition(const Record& record, LogState& state) {
  const auto addition = Deserialize<AdditionRecord>(record.body);
  if (addition.first_unit > addition.end_unit || addition.end_unit >= INT64_MAX)
    throw Error(ErrorCode::kProtocol, "unit id out of range");
  // After a gap, the job or earlier additions may be missing. A program adds its units again, but stored
  // inputs are lost.
  if (!state.job || (addition.first_unit > state.job->unit_count && addition.inputs.empty())) return;
  state.withdrawn_units.Insert(state.job->unit_count, addition.first_unit);
  state.job->unit_count = addition.end_unit;
  state.addition_position = record.position;
  if (addition.kind == AdditionKind::kResponse)
    state.dependent_units.Insert(addition.first_unit, addition.end_unit);
  if (addition.kind != AdditionKind::kRound) return;
  state.dependent_units.Insert(addition.first_unit);
  state.job->round_ends.push_back(addition.end_unit);
}

void ApplyWithdrawal(const Record& record, LogState& state) {
  const auto withdrawal = Deserialize<WithdrawalRecord>(record.body);
  if (withdrawal.is_restored) return state.withdrawn_units.Erase(withdrawal.units);
  state.withdrawn_units.Insert(withdrawal.units);
  state.final_results.conditional_units.Erase(withdrawal.units);
}

void ApplyFinality(const Record& record, LogState& state) {
  const auto finality = Deserialize<FinalityRecord>(record.body);
  state.final_results.ApplyRecord(finality);
  for (const auto& [unit_id, new_unit_id] : finality.restored_units) state.withdrawn_units.Insert(unit_id);
}

// Bodies that the state keeps are copied, so that they do not retain a large read buffer.
void ApplyBody(const Record& record, const ResultBatch* batch, LogState& state, IndexBuilder& index) {
  switch (record.header.type) {
    case RecordType::kBatch:
    case RecordType::kCompressedBatch: {
      if (batch != nullptr) return ApplyBatch(*batch, batch->payload.size(), record.position, state, index);
      const BatchHead head = ParseBatchHead(record.header.type, record.body);
      return ApplyBatch(head.batch, head.payload_size, record.position, state, index);
    }
    case RecordType::kEpoch:
      return ApplyEpoch(record, state);
    case RecordType::kFailure:
      return ApplyFailure(record, state, index);
    case RecordType::kJob:
      state.job = Deserialize<JobRecord>(SharedBytes::Copy(record.body));
      return;
    case RecordType::kType: {
      const auto type = Deserialize<TypeRecord>(SharedBytes::Copy(record.body));
      state.types[type.type_id] = type.description;
      return;
    }
    case RecordType::kAttempts: {
      const auto attempts = Deserialize<AttemptsRecord>(record.body);
      state.attempts[attempts.unit_id] = attempts.counts;
      return;
    }
    case RecordType::kFenceEpoch: {
      const auto grant = Deserialize<FenceEpochRecord>(record.body);
      state.fence_epochs[grant.unit_id] = grant.epoch;
      return;
    }
    case RecordType::kRetry: {
      const auto units = Deserialize<RangeSet>(record.body);
      state.failed_units.Erase(units);
      for (const auto& [begin, end] : units.ranges()) EraseUnits(state.attempts, begin, end);
      return;
    }
    case RecordType::kRound:
      return ApplyRound(record, state);
    case RecordType::kAddition:
      return ApplyAddition(record, state);
    case RecordType::kWithdrawal:
      return ApplyWithdrawal(record, state);
    case RecordType::kFinality:
      return ApplyFinality(record, state);
    case RecordType::kGeneration:
      return ApplyGeneration(record, state);
    case RecordType::kLineage:
      state.takeover_count = Deserialize<uint64_t>(record.body);
      return;
    case RecordType::kHolderSet:
      state.holder_set = Deserialize<HolderSet>(record.body);
      return;
    case RecordType::kFingerprint: {
      const auto fingerprint = Deserialize<FingerprintRecord>(record.body);
      state.fingerprints[fingerprint.site] = fingerprint;
      return;
    }
    case RecordType::kEnvironment: {
      const auto environment = Deserialize<EnvironmentRecord>(record.body);
      state.environments[environment.site] = environment;
      return;
    }
    case RecordType::kStores:
      state.stores = Deserialize<StoreRecord>(record.body);
      return;
    case RecordType::kInputs:
      return ApplyInputs(record, state);
    case RecordType::kUnauditedUnits: {
      const auto units = Deserialize<RangeSet>(record.body);
      if (units.empty()) state.unaudited_units = {};
      return state.unaudited_units.Insert(units);
    }
    case RecordType::kObservation:
      state.observation_position = record.position;
      return;
    case RecordType::kContext:
      return ApplyContext(Deserialize<ContextRecord>(record.body), state);
    case RecordType::kSteering: {
      const auto command = Deserialize<SteeringCommand>(record.body);
      if (command.kind == SteeringCommand::Kind::kLaunch && !state.epochs.empty())
        state.launch_epoch = state.epochs.back().epoch;
      if (command.kind == SteeringCommand::Kind::kLaunch)
        state.did_previous_launch_recompute = state.steering.recomputes;
      state.steering.Apply(command);
      return RemoveAppliedRetries(state);
    }
    case RecordType::kHeartbeat:
      return;
    case RecordType::kGap:
      ++state.gap_count;
      return;
    default:
      throw Error(ErrorCode::kInvalidArgument,
                  fmt::format("the result log has a record of type {} at position {} that this release of "
                              "metacomm cannot read; use the release that wrote it",
                              static_cast<uint32_t>(record.header.type), record.position));
  }
}

}  // namespace

Bytes EncodeEpochRecord(uint64_t run_id, uint64_t epoch) {
  ByteWriter writer;
  writer.WriteFixed(kLogFormatVersion);
  writer.WriteFixed(run_id);
  writer.WriteFixed(epoch);
  return writer.TakeBytes();
}

const PartialResult* FindPartialResult(const LogState& state, const ResultBatch& batch) {
  const auto partials = state.partial_results.find(batch.units.front());
  if (partials == state.partial_results.end()) return nullptr;
  const auto partial = std::ranges::find_if(
      partials->second, [&](const PartialResult& other) { return IsSameExecution(other, batch); });
  return partial == partials->second.end() ? nullptr : &*partial;
}

void ApplyRecord(const Record& record, const ResultBatch* batch, LogState& state, IndexBuilder& index) {
  try {
    ApplyBody(record, batch, state, index);
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kProtocol) throw;
    throw Error(ErrorCode::kCorruption,
                fmt::format("the record of type {} at position {} of the result log is invalid: {}",
                            static_cast<uint32_t>(record.header.type), record.position, error.what()));
  }
  state.end_position = record.GetEndPosition();
  state.chained_hash = record.header.GetChainedHash();
}

void ReplayRecords(Storage& storage, uint64_t end_position, LogState& state, IndexBuilder& index) {
  RecordScanner scanner(storage, state.end_position, end_position, state.chained_hash);
  while (const auto record = scanner.ReadRecord()) ApplyRecord(*record, nullptr, state, index);
}

}  // namespace metacomm
