#include "result_log/storage/log_store.h"

#include <algorithm>
#include <utility>

#include "result_log/storage/compressed_batch.h"

namespace metacomm {
namespace {

// A smaller body is copied next to its header, which saves an I/O vector and a replication message.
constexpr size_t kMaxCopiedBodySize = 4096;
constexpr size_t kMaxCopiedChunkSize = size_t{256} << 10;
// Replaying a record takes about as long as reading and checking this many bytes.
constexpr uint64_t kRecordReplayCost = 2048;

void WriteChunks(Storage& storage, const std::vector<LogChunk>& chunks) {
  std::vector<ByteView> parts;
  for (const LogChunk& chunk : chunks) parts.insert(parts.end(), {chunk.head, chunk.body});
  storage.WriteParts(chunks.front().position, parts);
  storage.Sync();
}

}  // namespace

LogStore::LogStore(FileSystem& file_system, Executor& executor, LogOptions options, const std::string& role,
                   Callbacks callbacks)
    : executor_(executor),
      options_(std::move(options)),
      callbacks_(std::move(callbacks)),
      directory_(file_system, options_.directory),
      lock_(LockDirectory(file_system, options_.directory, role)) {
  promise_ = directory_.ReadPromise().value_or(Promise{options_.run_id});
  CheckRunId(promise_.run_id, options_.run_id, "the result log in " + options_.directory);
  commit_point_ = directory_.ReadCommitPoint();
  LoadState();
  unchecked_end_position_ = snapshot_position_;
  const HolderMemory& memory = options_.memory;
  const bool has_lost_nothing = memory.token != 0 && promise_.epoch >= memory.promised_epoch &&
                                GetHistory().Contains({memory.synced_epoch, memory.synced_position});
  token_ = has_lost_nothing ? memory.token : options_.new_token;
  promise_.epoch = std::max({promise_.epoch, GetHistory().GetEpochAt(UINT64_MAX), commit_point_.epoch});
  // The master of that epoch itself is not refused, although its incarnation is unknown now.
  if (memory.run_id == options_.run_id && memory.promised_epoch > promise_.epoch)
    promise_.epoch = memory.promised_epoch - 1;
  commit_file_ = directory_.OpenCommitFile(OpenMode::kWrite);
  if (!known_segments_.empty()) commit_file_segment_ = last_segment_ = *known_segments_.rbegin();
  RewriteTail();
  // The promise and the segments may have directory entries that a killed process did not sync.
  file_system.SyncDirectory(options_.directory);
  SaveMemory(synced_position_);
  directory_.CreateReserve(options_.reserve_size);
}

void LogStore::LoadState() {
  segments_.emplace(directory_.OpenSegments(options_.segment_size));
  LogSnapshot snapshot = directory_.ReadSnapshot().value_or(LogSnapshot{});
  if (snapshot.state.end_position > 0) {
    CheckRunId(snapshot.state.run_id, options_.run_id, "the result log in " + options_.directory);
    commit_point_ = std::max(commit_point_, snapshot.GetCommitPoint());
    if (snapshot.state.end_position > segments_->GetSize()) {
      // The commit point must outlive the snapshot, or the missing records would be forgotten.
      const auto file = directory_.OpenCommitFile(OpenMode::kWrite);
      LogDirectory::WriteCommitPoint(*file, commit_point_);
      file->Sync();
      snapshot = {};
      directory_.RemoveSnapshot();
    }
  }
  state_ = std::move(snapshot.state);
  index_extent_ = snapshot.index;
  snapshot_position_ = state_.end_position;
  known_segments_ = segments_->segments();
  index_builder_ = {};
  pending_snapshot_.reset();
  chunks_.clear();
  ReplayTail();
}

void LogStore::ReplayTail() {
  ReplayRecords(*segments_, segments_->GetSize(), state_, index_builder_);
  if (!state_.epochs.empty()) {
    CheckRunId(state_.run_id, options_.run_id, "the result log in " + options_.directory);
  }
  size_since_snapshot_ = state_.end_position - snapshot_position_;
  flushed_position_ = synced_position_ = state_.end_position;
}

// After a failed sync, the page cache may hold records that no later sync would write. So the records that
// are not known to be durable are written again.
void LogStore::RewriteTail() {
  RangeSet positions = promise_.repair_positions;
  positions.Insert(commit_point_.position, state_.end_position);
  positions.Erase(segments_->GetSize(), UINT64_MAX);
  Bytes buffer;
  for (const auto& [begin, end] : positions.ranges()) {
    for (uint64_t position = begin; position < end; position += buffer.size()) {
      buffer.resize(std::min<uint64_t>(options_.read_size, end - position));
      if (segments_->Read(position, buffer) != buffer.size()) {
        throw Error(ErrorCode::kSystem, segments_->DescribePosition(position) + " changed during recovery");
      }
      segments_->Write(position, buffer);
    }
  }
  segments_->Sync();
  SetRepairPositions({});
}

void LogStore::SetRepairPositions(RangeSet positions) {
  Promise promise = promise_;
  promise.repair_positions = std::move(positions);
  StorePromise(promise);
}

void LogStore::OverwriteRange(uint64_t begin, uint64_t end, const std::function<void()>& write) {
  SetRepairPositions({begin, std::min(end, commit_point_.position)});
  write();
  segments_->Sync();
  SetRepairPositions({});
}

LogSummary LogStore::GetSummary() const {
  LogHistory history = GetHistory();
  const CommitPoint commit = history.RemoveEmptyEpochs(commit_point_);
  LogLineage lineage = GetLogLineage(state_);
  lineage.last_epoch = std::max(lineage.last_epoch, commit_point_.epoch);  // Damage may hide epochs.
  return {std::move(history), commit, state_.holder_set, token_, lineage};
}

void LogStore::SetPromise(uint64_t epoch, Incarnation master_incarnation) {
  StorePromise({options_.run_id, epoch, master_incarnation});
  SaveMemory(synced_position_);
}

// Must precede every message that tells the master of a promise or of synced records.
void LogStore::SaveMemory(uint64_t synced_position) const {
  if (!options_.save_memory) return;
  uint32_t voter_mask = 0;
  for (HolderIndex index = 0; index < 32; ++index)
    voter_mask |= uint32_t{state_.holder_set.HasIndex(index)} << index;
  options_.save_memory({token_, promise_.epoch, GetHistory().GetEpochAt(synced_position), synced_position,
                        state_.holder_set.HasVoter(options_.holder_index, token_), options_.run_id,
                        voter_mask, is_disk_full_, state_.takeover_count});
}

void LogStore::StorePromise(const Promise& promise) {
  if (promise == promise_) return;
  directory_.WritePromise(promise);
  promise_ = promise;
}

void LogStore::Drain() {
  Flush();
  executor_.Drain(Executor::Queue::kCommit);
  executor_.Drain(Executor::Queue::kSnapshot);
  if (has_failed_) throw Error(ErrorCode::kSystem, "a write to " + options_.directory + " has failed");
  if (is_writing_suspended_) throw Error(ErrorCode::kDiskFull, "no space is left for " + options_.directory);
}

void LogStore::RemoveSnapshot() {
  pending_snapshot_.reset();
  directory_.RemoveSnapshot();
}

void LogStore::Truncate(uint64_t position) {
  Drain();
  METACOMM_CHECK(position <= state_.end_position);
  if (position < std::min(commit_point_.position, state_.end_position) && options_.keep_discarded_records)
    options_.keep_discarded_records(position);
  SaveMemory(position);
  if (position < snapshot_position_) RemoveSnapshot();
  if (position < commit_point_.position) {
    commit_point_ = {GetHistory().GetEpochAt(position), position};
    LogDirectory::WriteCommitPoint(*commit_file_, commit_point_);
    commit_file_->Sync();
  }
  if (segments_->GetSize() > position) {
    segments_->Truncate(position);
    segments_->Sync();
    known_segments_ = segments_->segments();
  }
  unchecked_end_position_ = std::min(unchecked_end_position_, position);
  if (position < state_.end_position) LoadState();
}

SharedBytes LogStore::ReadRecords(uint64_t position) const {
  SegmentedStorage segments = directory_.OpenSegments();
  return ReadIntactRecords(segments, position, synced_position_, options_.read_size);
}

void LogStore::Repair(uint64_t position, const SharedBytes& records) {
  Drain();
  const bool is_at_end = position == state_.end_position;
  const auto first_record = ParseRecord(records, position, is_at_end ? state_.chained_hash : kAnyHash);
  if (position > state_.end_position || !first_record) {
    throw Error(ErrorCode::kProtocol,
                "the peer sent invalid records for position " + std::to_string(position));
  }
  for (auto record = first_record; record && !is_at_end && !is_state_stale_;) {
    is_state_stale_ = record->header.type == RecordType::kGap;
    if (is_state_stale_) RemoveSnapshot();
    const size_t offset = record->GetEndPosition() - position;
    record = ParseRecord(records.Slice(offset, records.size() - offset), record->GetEndPosition(), kAnyHash);
  }
  const uint64_t max_size = is_at_end ? records.size() : state_.end_position - position;
  const ByteView bytes = records.view().first(std::min<uint64_t>(records.size(), max_size));
  OverwriteRange(position, position + bytes.size(), [&] { segments_->Write(position, bytes); });
  if (!is_at_end) return;
  ReplayTail();
  if (state_.end_position > position + records.size()) RewriteTail();
}

uint64_t LogStore::FindDamageEnd(uint64_t position) const {
  SegmentedStorage segments = directory_.OpenSegments();
  RecordScanner scanner(segments, position, segments.GetSize());
  return scanner.SkipDamage() ? scanner.position() : 0;
}

bool LogStore::DropDamage(uint64_t position) {
  Drain();
  const uint64_t end_position = FindDamageEnd(position);
  if (end_position != 0) WriteGap(position, end_position);
  return end_position != 0;
}

void LogStore::WriteGap(uint64_t position, uint64_t end_position) {
  Drain();
  const bool is_at_end = position == state_.end_position;
  if (!is_at_end) {
    is_state_stale_ = true;
    RemoveSnapshot();
  }
  constexpr uint64_t kGapSize = uint64_t{1} << 20;
  OverwriteRange(position, end_position, [&] {
    for (uint64_t chained_hash = kAnyHash; position < end_position;) {
      const uint64_t remaining_size = end_position - position;
      const Bytes zeros((remaining_size >= 2 * kGapSize ? kGapSize : remaining_size) - kRecordHeaderSize);
      WriteRecord(*segments_, RecordType::kGap, zeros, position, chained_hash);
    }
  });
  if (is_at_end) {
    ReplayTail();
    RewriteTail();
  }
}

void LogStore::RebuildState() {
  if (!is_state_stale_) return;
  Drain();
  const uint64_t end_position = state_.end_position;
  std::deque<LogChunk> chunks = std::move(chunks_);
  LoadState();
  if (state_.end_position != end_position) {
    throw Error(ErrorCode::kCorruption,
                "the result log is damaged in " + segments_->DescribePosition(state_.end_position));
  }
  chunks_ = std::move(chunks);
  is_state_stale_ = false;
}

void LogStore::Close() {
  Drain();
  StartSnapshot();
  Drain();
  if (commit_point_.position == state_.end_position && snapshot_position_ < state_.end_position) {
    PrepareSnapshot();
    StartSnapshot();
  }
  SyncCommitPoint();
  Drain();
  directory_.RemoveReserve();
}

void LogStore::Append(RecordType type, const SharedBytes& body, const ResultBatch* batch) {
  const uint64_t position = state_.end_position;
  const bool is_head =
      type == RecordType::kCompressedBatch && batch != nullptr && GetBatchHeadSize(body) == body.size();
  const SharedBytes& tail = is_head ? batch->payload : body;
  const Record record{
      position, RecordHeader::Create(type, body, position, state_.chained_hash, is_head ? tail.size() : 0),
      body};
  ApplyAppendedRecord(record, batch);
  const auto header = record.header.Encode();
  unflushed_bytes_.insert(unflushed_bytes_.end(), header.begin(), header.end());
  if (is_head) unflushed_bytes_.insert(unflushed_bytes_.end(), body.data(), body.data() + body.size());
  if (tail.size() > kMaxCopiedBodySize) return AddChunk(tail);
  unflushed_bytes_.insert(unflushed_bytes_.end(), tail.data(), tail.data() + tail.size());
  if (unflushed_bytes_.size() >= kMaxCopiedChunkSize) AddChunk({});
}

void LogStore::AppendRecords(const SharedBytes& records) {
  size_t offset = 0;
  while (const auto record = ParseRecord(records.Slice(offset, records.size() - offset), state_.end_position,
                                         state_.chained_hash)) {
    ApplyAppendedRecord(*record, nullptr);
    offset += kRecordHeaderSize + record->body.size();
  }
  if (offset > 0) AddChunk(records.Slice(0, offset));
  if (offset < records.size()) {
    throw Error(ErrorCode::kProtocol,
                "the peer sent an invalid record for position " + std::to_string(state_.end_position));
  }
}

void LogStore::ApplyAppendedRecord(const Record& record, const ResultBatch* batch) {
  ApplyRecord(record, batch, state_, index_builder_);
  size_since_snapshot_ += std::max<uint64_t>(record.header.body_size, kRecordReplayCost);
  const RecordType type = record.header.type;
  if (type == RecordType::kGeneration || type == RecordType::kSteering || type == RecordType::kWithdrawal)
    discard_end_position_ = record.GetEndPosition();
}

void LogStore::AddChunk(SharedBytes body) {
  chunks_.push_back({flushed_position_, state_.end_position, state_.chained_hash,
                     std::exchange(unflushed_bytes_, {}), std::move(body)});
  flushed_position_ = state_.end_position;
}

void LogStore::Flush() {
  if (!unflushed_bytes_.empty()) AddChunk({});
  // A large state is written less often, so that snapshots stay a small share of the writes.
  if (size_since_snapshot_ >= std::max(options_.snapshot_interval, uint64_t{16} * snapshot_size_)) {
    PrepareSnapshot();
  }
  StartWrite();
}

void LogStore::StartWrite() {
  if (is_writing_ || has_failed_ || is_writing_suspended_ || synced_position_ == flushed_position_) return;
  is_writing_ = true;
  const auto first = std::partition_point(chunks_.begin(), chunks_.end(), [&](const LogChunk& chunk) {
    return chunk.position < synced_position_;
  });
  executor_.Submit(
      Executor::Queue::kCommit,
      [this, chunks = std::vector(first, chunks_.end()), commit_file = commit_file_,
       may_discard = discard_end_position_ > synced_position_] {
        // A copy that has only the segment is still being made, and will need its continuation.
        if (may_discard && commit_file->HasOtherLinks())
          segments_->LeaveLinkedSegment(chunks.front().position);
        WriteChunks(*segments_, chunks);
      },
      [this, end_position = flushed_position_](const std::optional<Error>& error) {
        is_writing_ = false;
        if (CheckFailure(error)) return;
        is_disk_full_ = is_writing_suspended_;
        synced_position_ = end_position;
        last_segment_ = *segments_->segments().rbegin();
        SaveMemory(synced_position_);
        StartWrite();
        callbacks_.on_synced();
      });
}

bool LogStore::Commit(uint64_t position) {
  position = std::min(position, synced_position_);
  const auto end =
      std::ranges::find_if(chunks_, [&](const LogChunk& chunk) { return chunk.end_position > position; });
  CommitPoint point = commit_point_;
  if (end != chunks_.begin()) point = {0, std::prev(end)->end_position, std::prev(end)->chained_hash};
  // Records of an earlier process are in no chunk.
  if (position == state_.end_position) point = {0, position, state_.chained_hash};
  if (point.position <= commit_point_.position) {
    chunks_.erase(chunks_.begin(), end);
    return false;
  }
  point.epoch = GetHistory().GetEpochAt(point.position);
  if (!WriteCommitFile(point)) return false;
  chunks_.erase(chunks_.begin(), end);
  commit_point_ = point;
  StartSnapshot();
  return true;
}

bool LogStore::WriteCommitFile(const CommitPoint& point) {
  try {
    if (commit_file_segment_ != last_segment_ && commit_file_->HasOtherLinks())
      commit_file_ = directory_.OpenCommitFile(OpenMode::kWrite);
    commit_file_segment_ = last_segment_;
    LogDirectory::WriteCommitPoint(*commit_file_, point);
    is_commit_file_dirty_ = true;
    return true;
  } catch (const Error& error) {
    CheckFailure(error);
    return false;
  }
}

void LogStore::HandleTimer() {
  SyncCommitPoint();
  if (is_writing_suspended_ && !is_writing_) StartReservation();
  StartFileCheck();
}

// Writes and syncs of a removed file succeed, so only the directory shows the loss.
void LogStore::StartFileCheck() {
  if (has_failed_ || std::exchange(is_checking_files_, true)) return;
  const auto segments = std::make_shared<std::optional<std::set<uint64_t>>>();
  executor_.Submit(
      Executor::Queue::kSnapshot,
      [this, segments, position = synced_position_] {
        SegmentedStorage storage = directory_.OpenSegments();
        if (storage.GetSize() >= position && directory_.OpenCommitFile(OpenMode::kRead))
          *segments = storage.segments();
      },
      [this, segments](const std::optional<Error>& error) {
        is_checking_files_ = false;
        if (error) return;  // An outage of the file system is no removal.
        const bool has_all_files = *segments && std::ranges::includes(**segments, known_segments_);
        if (has_all_files) known_segments_ = **segments;
        // The removal of a whole output directory ends the run, and is noticed between two checks.
        if (!std::exchange(has_missed_files_, !has_all_files) || has_all_files) return;
        CheckFailure(Error(ErrorCode::kSystem, "files of the result log in " + options_.directory +
                                                   " were removed or replaced while it was open"));
        if (options_.save_memory)
          options_.save_memory({.promised_epoch = promise_.epoch, .run_id = options_.run_id});
      });
}

// StartWrite then repeats every unsynced byte, so a write or sync that failed leaves no hole.
void LogStore::StartReservation() {
  is_writing_ = true;
  executor_.Submit(
      Executor::Queue::kCommit, [this] { directory_.CreateReserve(options_.reserve_size); },
      [this](const std::optional<Error>& error) {
        is_writing_ = false;
        if (CheckFailure(error)) return;
        is_writing_suspended_ = false;
        is_disk_full_ = synced_position_ < flushed_position_;
        SaveMemory(synced_position_);
        if (is_commit_file_dirty_) WriteCommitFile(commit_point_);
        StartWrite();
        callbacks_.on_synced();
      });
}

void LogStore::SyncCommitPoint() {
  if (is_syncing_commit_file_ || is_writing_suspended_ || !std::exchange(is_commit_file_dirty_, false))
    return;
  is_syncing_commit_file_ = true;
  executor_.Submit(
      Executor::Queue::kSnapshot, [commit_file = commit_file_] { commit_file->Sync(); },
      [this, point = commit_point_](const std::optional<Error>& error) {
        is_syncing_commit_file_ = false;
        is_commit_file_dirty_ |= error.has_value();
        if (CheckFailure(error)) return;
        synced_commit_point_ = point;
        callbacks_.on_synced();
      });
}

void LogStore::PrepareSnapshot() {
  if (pending_snapshot_ || is_state_stale_) return;
  pending_snapshot_ = std::make_shared<PendingSnapshot>(
      PendingSnapshot{state_.end_position, Serialize(state_), index_builder_.TakeBlocks(), index_extent_});
  snapshot_size_ = pending_snapshot_->serialized_state.size();
  size_since_snapshot_ = 0;
}

// A snapshot is written only once its position is committed, so readers may trust it.
void LogStore::StartSnapshot() {
  if (!pending_snapshot_ || is_writing_snapshot_ || is_writing_suspended_ ||
      pending_snapshot_->position > commit_point_.position) {
    return;
  }
  is_writing_snapshot_ = true;
  executor_.Submit(
      Executor::Queue::kSnapshot,
      [this, snapshot = pending_snapshot_] {
        snapshot->index =
            directory_.WriteSnapshot(snapshot->index, snapshot->index_blocks, snapshot->serialized_state);
      },
      [this](const std::optional<Error>& error) {
        is_writing_snapshot_ = false;
        if (CheckFailure(error)) return;
        index_extent_ = pending_snapshot_->index;
        snapshot_position_ = pending_snapshot_->position;
        pending_snapshot_.reset();
      });
}

bool LogStore::CheckFailure(const std::optional<Error>& error) {
  if (error && error->code() == ErrorCode::kDiskFull) {
    if (!is_disk_full_) LogMessage(std::string(error->what()) + "; waiting for space");
    is_disk_full_ = is_writing_suspended_ = true;
    if (!has_failed_) SaveMemory(synced_position_);
    directory_.RemoveReserve();
    return true;
  }
  if (error && !std::exchange(has_failed_, true)) callbacks_.on_error(*error);
  return has_failed_;
}

}  // namespace metacomm
