#include "result_log/replication/result_log.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "result_log/storage/compressed_batch.h"

namespace metacomm {
namespace {

bool HasSameDefinition(const JobRecord& left, const JobRecord& right) {
  return left.attributes == right.attributes &&
         std::ranges::equal(left.input_type.view(), right.input_type.view()) &&
         std::ranges::equal(left.result_type.view(), right.result_type.view());
}

}  // namespace

ResultLog::ResultLog(Environment environment, LogOptions log_options,
                     const ReplicationOptions& replication_options, LogCallbacks callbacks, TimePoint now)
    : request_flush_(std::move(environment.request_flush)),
      callbacks_(std::move(callbacks)),
      store_(environment.file_system, environment.executor, std::move(log_options), "master",
             {[this] { RequestFlush(); }, [this](const Error& error) { SetError(error); }}),
      replicator_(
          store_, environment.executor, replication_options, std::move(environment.send),
          [this] { RequestFlush(); }, now),
      next_commit_sync_time_(now) {
  RequestFlush();
}

void ResultLog::RequestFlush() {
  if (!std::exchange(is_flush_requested_, true)) request_flush_();
}

void ResultLog::SetError(const Error& error) {
  if (!error_) error_ = error;
  RequestFlush();
}

void ResultLog::RunGuarded(const std::function<void()>& operation) {
  if (error_) return;
  try {
    operation();
  } catch (const Error& error) {
    if (error.code() == ErrorCode::kProtocol) throw;
    SetError(error);
  }
}

void ResultLog::HandleConnect(HolderIndex index) {
  RunGuarded([&] { replicator_.HandleConnect(index); });
}

void ResultLog::HandleDisconnect(HolderIndex index) {
  replicator_.HandleDisconnect(index);
  RequestFlush();
}

void ResultLog::HandleFrame(HolderIndex index, const SharedBytes& frame) {
  RequestFlush();
  RunGuarded([&] { replicator_.HandleFrame(index, frame); });
}

void ResultLog::HandleTimer(TimePoint now) {
  RequestFlush();
  RunGuarded([&] {
    replicator_.HandleTimer(now);
    if (now < next_commit_sync_time_) return;
    next_commit_sync_time_ = now + 1s;
    store_.HandleTimer();
  });
}

void ResultLog::Flush() {
  is_flush_requested_ = false;
  const bool was_ready = IsReady();
  RunGuarded([&] {
    store_.Flush();
    replicator_.Advance();
    store_.SyncCommitPoint();
  });
  if (error_) {
    if (!std::exchange(is_error_reported_, true)) callbacks_.on_error(*error_);
    return;
  }
  // Readers stop at the commit file's position, so that must be durable before an acknowledgement.
  const CommitPoint point = store_.synced_commit_point();
  const bool has_advanced = std::exchange(reported_position_, point.position) != point.position;
  const bool has_unreported_append = std::exchange(has_unreported_append_, false);
  if (was_ready && point.position > 0 && (has_advanced || has_unreported_append))
    callbacks_.on_commit(point.position, point);
}

bool ResultLog::CommitEnd(RunEnd end, bool awaits_origin) {
  if (!IsReady()) return false;
  if (!state().steering.end) {
    const std::vector<EpochStart>& epochs = state().epochs;
    if (epochs.size() < 2 || epochs[epochs.size() - 2].epoch != std::exchange(end.epoch, epoch()))
      throw Error(ErrorCode::kFenced, "another master has taken over the result log");
    if (awaits_origin && !IsWrittenBack()) return false;
    store_.Append(RecordType::kSteering,
                  Serialize(SteeringCommand{.kind = SteeringCommand::Kind::kEnd, .id = epoch(), .end = end}));
    FinishAppend();
  }
  replicator_.PublishSteering();
  if (!replicator_.committed_steering().end) return false;
  store_.directory().WriteCommittedSteering(replicator_.committed_steering());
  return true;
}

void ResultLog::Close() {
  if (!IsReady()) return;
  RunGuarded([&] {
    store_.Drain();
    replicator_.Advance();
    store_.Close();
  });
}

uint64_t ResultLog::AppendRecord(RecordType type, const SharedBytes& body) {
  store_.Append(type, body);
  return FinishAppend();
}

uint64_t ResultLog::FinishAppend() {
  METACOMM_CHECK(IsReady());
  // An uncommitted sequence is reported when the commit point passes it.
  if (state().end_position == commit_point().position) has_unreported_append_ = true;
  RequestFlush();
  return state().end_position;
}

ResultLog::AppendOutcome ResultLog::AppendBatch(const SharedBytes& encoded, const ResultBatch& parsed,
                                                const SharedBytes& compressed_body) {
  const RecordType type = compressed_body.empty() ? RecordType::kBatch : RecordType::kCompressedBatch;
  const SharedBytes& body = compressed_body.empty() ? encoded : compressed_body;
  const RangeSet stale_units = state().SelectStaleUnits(parsed);
  AppendOutcome outcome{.has_stale_units = !stale_units.empty(), .positions = {state().end_position}};
  if (parsed.fragment) {
    const uint64_t unit_id = parsed.units.front();
    if (state().HasOutcome(unit_id) || outcome.has_stale_units) {
      outcome.duplicate_count = parsed.fragment->offset == 0 ? 1 : 0;
    } else if (const PartialResult* partial = FindPartialResult(state(), parsed);
               partial == nullptr || !partial->positions.contains(parsed.fragment->offset)) {
      if (partial != nullptr &&
          uint64_t{partial->positions.size() + 1} * kMaxBatchPayloadSize >= parsed.fragment->result_size) {
        for (const auto& [offset, position] : partial->positions) outcome.positions.push_back(position);
      }
      store_.Append(type, body, &parsed);
      if (state().saved_units.Contains(unit_id)) outcome.new_units = parsed.units;
    }
  } else {
    outcome.new_units = parsed.units.Subtract(state().saved_units);
    if (!state().failed_units.empty()) outcome.new_units.Erase(state().failed_units);
    outcome.new_units.Erase(stale_units);
    outcome.duplicate_count = parsed.units.size() - outcome.new_units.size();
    if (outcome.duplicate_count == 0) {
      store_.Append(type, body, &parsed);
    } else if (!outcome.new_units.empty()) {
      const ResultBatch selection = SelectResults(parsed, outcome.new_units);
      const bool is_compressed = ShouldCompressBatch(selection);
      store_.Append(is_compressed ? RecordType::kCompressedBatch : RecordType::kBatch,
                    is_compressed ? CompressBatch(selection) : EncodeResultBatch(selection), &selection);
    }
  }
  outcome.sequence = FinishAppend();
  return outcome;
}

uint64_t ResultLog::AppendType(uint64_t type_id, ByteView description) {
  if (!state().types.contains(type_id)) {
    store_.Append(RecordType::kType, Serialize(TypeRecord{type_id, SharedBytes::Copy(description)}));
  }
  return FinishAppend();
}

uint64_t ResultLog::AppendJob(const JobRecord& job) {
  if (!state().job || !HasSameDefinition(*state().job, job) || state().job->unit_count != job.unit_count ||
      state().job->round_ends != job.round_ends) {
    store_.Append(RecordType::kJob, Serialize(job));
  }
  return FinishAppend();
}

uint64_t ResultLog::AppendAddition(const AdditionRecord& record) {
  return AppendRecord(RecordType::kAddition, Serialize(record));
}

uint64_t ResultLog::AppendWithdrawal(const WithdrawalRecord& record) {
  METACOMM_CHECK(state().final_results.final_units.Intersect(record.units).empty());
  return AppendRecord(RecordType::kWithdrawal, Serialize(record));
}

uint64_t ResultLog::AppendFinality(const FinalityRecord& record) {
  METACOMM_CHECK(state().final_results.AllowsRecord(record, state().GetCommandStamp()));
  return AppendRecord(RecordType::kFinality, Serialize(record));
}

uint64_t ResultLog::AppendAttempts(uint64_t unit_id, AttemptCounts counts) {
  if (!state().HasOutcome(unit_id)) {
    store_.Append(RecordType::kAttempts, Serialize(AttemptsRecord{unit_id, counts}));
  }
  return FinishAppend();
}

uint64_t ResultLog::AppendFenceEpoch(const FenceEpochRecord& record) {
  return AppendRecord(RecordType::kFenceEpoch, Serialize(record));
}

uint64_t ResultLog::AppendFailure(const UnitFailure& failure) {
  if (!state().HasOutcome(failure.unit_id)) store_.Append(RecordType::kFailure, Serialize(failure));
  return FinishAppend();
}

uint64_t ResultLog::AppendGeneration(GenerationRecord record) {
  // An epoch is at least the Unix time in milliseconds, so ids stay below 2^63 until the year 2248. If the
  // clock was set back, a restored log may repeat an epoch, but not the hash of the records that it lacks.
  constexpr int kGenerationBitsPerEpoch = 20;
  const uint64_t offset = state().chained_hash >> (64 - kGenerationBitsPerEpoch + 1);
  const uint64_t first_id = epoch() << kGenerationBitsPerEpoch,
                 latest_id = state().generations.GetGeneration();
  record.id = latest_id < first_id ? first_id + offset : latest_id + 1;
  return AppendRecord(RecordType::kGeneration, Serialize(record));
}

uint64_t ResultLog::AppendFingerprint(const FingerprintRecord& record) {
  const auto stored = state().fingerprints.find(record.site);
  if (stored == state().fingerprints.end() || stored->second != record)
    store_.Append(RecordType::kFingerprint, Serialize(record));
  return FinishAppend();
}

uint64_t ResultLog::AppendContext(const ContextRecord& record) {
  return AppendRecord(RecordType::kContext, Serialize(record));
}

uint64_t ResultLog::AppendEnvironment(const EnvironmentRecord& record) {
  return AppendRecord(RecordType::kEnvironment, Serialize(record));
}

uint64_t ResultLog::AppendStores(const StoreRecord& record) {
  if (Bytes body = Serialize(record); body != Serialize(state().stores))
    return AppendRecord(RecordType::kStores, std::move(body));
  return FinishAppend();
}

uint64_t ResultLog::AppendInputs(const InputsRecord& record) {
  return AppendRecord(RecordType::kInputs, Serialize(record));
}

uint64_t ResultLog::AppendUnauditedUnits(const RangeSet& units) {
  return AppendRecord(RecordType::kUnauditedUnits, Serialize(units));
}

uint64_t ResultLog::AppendObservation(const SharedBytes& contents) {
  return AppendRecord(RecordType::kObservation,
                      Serialize(ObservationRecord{state().observation_position, contents}));
}

bool ResultLog::Contains(const CommitPoint& point) const {
  if (point.position == 0) return true;
  if (point.position > commit_point().position || !store_.GetHistory().Contains(point)) return false;
  if (point.position == commit_point().position) return point.chained_hash == commit_point().chained_hash;
  // The next record repeats the hash. If that header is damaged, the scrubber repairs or reports it.
  std::array<uint8_t, kRecordHeaderSize> bytes{};
  store_.directory().OpenSegments().Read(point.position, bytes);
  const auto header = RecordHeader::Parse(bytes, point.position);
  return !header || header->previous_hash == kAnyHash || header->previous_hash == point.chained_hash;
}

bool ResultLog::IsWaitingForSpace() const {
  return IsDiskFull() || std::ranges::any_of(GetAwaitedHolders(), [this](HolderIndex index) {
           return replicator_.IsFollowerDiskFull(index);
         });
}

std::string ResultLog::DescribeWait() const {
  if (IsDiskFull()) return DescribeFullDisk(store_.options().directory);
  std::vector<std::string> names;
  for (const HolderIndex index : GetAwaitedHolders()) {
    names.push_back(index == kOriginHolder ? "the host of the output directory"
                                           : fmt::format("replica {}", index - 1));
    if (replicator_.IsFollowerDiskFull(index)) return DescribeFullDisk(names.back());
  }
  std::string advice = NeedsRecovery()
                           ? "most copies of the result log are empty, so saved results may be lost; restore "
                             "them, or list their hosts in the configuration again. If they are gone for "
                             "good, run `metacomm recover` and start the job again to go on without them"
                           : "";
  if (names.empty()) return advice;
  return fmt::format("the result log is waiting for {}{}{}{}", fmt::join(names, " and "),
                     IsReady() ? "" : ", which may have the only copy of saved results",
                     advice.empty() ? "" : "; ", advice);
}

std::string DescribeFullDisk(const std::string& owner) {
  return fmt::format("no space is left on the disk of {}; the job goes on when there is space", owner);
}

}  // namespace metacomm
