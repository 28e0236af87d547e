#include "ensemble/checkpoint/server/checkpoint_server.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/files/pinned_directory.h"
#include "base/files/private_directory.h"
#include "base/system/background_thread.h"
#include "ensemble/checkpoint/checkpoint_transfer.h"
#include "ensemble/input/checked_record.h"

namespace metacomm {
namespace {

// Results compete with checkpoints for no longer than this at a time.
constexpr Duration kTimeSlice = 50ms;
// The uploads, and the downloads, that this process copies at a time. One that has not for kSlowTransferTime
// does not count.
constexpr size_t kMaxRunningTransferCount = 4;
constexpr Duration kSlowTransferTime = 1s;
// The kernel fills or drains a socket's buffer between the time slices too.
constexpr int kSocketBufferSize = 128 << 10;
constexpr size_t kCopySize = 256 << 10;
// A sync of the spool may have to wait for all unwritten data of its file system.
constexpr uint64_t kMaxUnsyncedSize = 8 << 20;

// A slot is kept for this long while its worker copies the state.
constexpr Duration kGrantLifetime = 2s;
// In the id of a file from before the site had a store_directory.
constexpr uint64_t kOwnDirectoryFlag = uint64_t{1} << 63;
// The measured rate of uploads follows a change within about this time.
constexpr Duration kUploadRateHorizon = 10s;

// A new socket's buffer has space for these few bytes.
void SendReply(const FileDescriptor& socket, CheckpointReply reply, uint64_t direct_file_id = 0) {
  const Bytes body = Serialize(CheckpointResponse{reply, direct_file_id});
  const FrameHeader header = EncodeFrameHeader(FrameType::kCheckpoint, body.size());
  const std::string frame = std::string(AsText(header)).append(AsText(body));
  std::ignore = send(socket.get(), frame.data(), frame.size(), MSG_NOSIGNAL);
}

}  // namespace

CheckpointServer::CheckpointServer(const ProcessContext& context, FileSystem& file_system)
    : CheckpointServer(context, file_system, {}) {}

CheckpointServer::CheckpointServer(const ProcessContext& context, FileSystem& file_system,
                                   std::function<void()> on_change)
    : file_system_(file_system),
      on_change_(std::move(on_change)),
      own_directory_(context.data_directory + "/checkpoints"),
      stored_directory_(
          on_change_ || context.job.sites.empty() ? "" : GetStoredCheckpointDirectory(context, context.rank)),
      run_id_(context.run.id),
      space_size_(stored_directory_.empty() ? context.job.spool_size_limit : GetCheckpointSpace(context)),
      space_divisor_(
          kCheckpointShareDivisor *
          (stored_directory_.empty() ? 1 : context.job.sites[context.site].GetRegularGatewayCount())),
      max_delay_(GetMaxCheckpointDelay(context.job.checkpoint_interval)),
      site_(context.site) {
  TryStorageOperation([this] {
    if (access(stored_directory_.c_str(), F_OK) == 0) ClaimStoreDirectory();
    RecoverFiles(directory_, 0);
  });
  if (!stored_directory_.empty())
    TryStorageOperation([this] { RecoverFiles(own_directory_, kOwnDirectoryFlag); });
  thread_ = StartBackgroundThread([this] { ServeTransfers(); });
}

CheckpointServer::~CheckpointServer() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  work_available_.notify_one();
  thread_.join();
}

std::string CheckpointServer::GetPath(uint64_t file_id) const {
  return ((file_id & kOwnDirectoryFlag) != 0 ? own_directory_ : directory_) + '/' +
         std::to_string(file_id & ~kOwnDirectoryFlag);
}

void CheckpointServer::RecoverFiles(const std::string& directory, uint64_t id_flag) {
  for (const std::string& name : file_system_.ListDirectory(directory)) {
    const uint64_t number = std::strtoull(name.c_str(), nullptr, 10), file_id = number | id_flag;
    next_file_id_ = std::max(next_file_id_, number + 1);
    const auto record = ReadCheckedRecord(file_system_, GetPath(file_id), 0, run_id_,
                                          kCheckpointContentOffset - kRecordHeaderSize);
    const auto header = record ? Deserialize<CheckpointHeader>(*record) : CheckpointHeader();
    if (record && file_system_.OpenFile(GetPath(file_id), OpenMode::kRead)->GetSize() ==
                      kCheckpointContentOffset + header.size) {
      index_.AddEntry({header, file_id, GetMonotonicTime()});
    } else {
      RemoveFile(file_id);
    }
  }
}

void CheckpointServer::RemoveFile(uint64_t file_id) {
  TryStorageOperation([&] { file_system_.RemoveFile(GetPath(file_id)); });
}

void CheckpointServer::AddConnection(std::unique_ptr<Connection> connection) {
  if (connection->GetPeer().site != site_) return;
  // The oldest one is from a host that has failed.
  if (connections_.size() >= max_transfer_count_) connections_.pop_front();
  connection->DisableReadAhead();
  const auto entry = connections_.insert(connections_.end(), std::move(connection));
  (*entry)->SetHandlers({.on_frame =
                             [this, entry](FrameType, const SharedBytes& frame) {
                               const auto request = Deserialize<CheckpointRequest>(frame);
                               QueueTransfer((*entry)->ReleaseSocket(), request);
                               connections_.erase(entry);
                             },
                         .on_closed = [this, entry](const Error&) { connections_.erase(entry); }});
}

bool CheckpointServer::IsBacklogged(uint64_t size) const {
  for (const std::list<Transfer>* transfers : {&waiting_, &running_}) {
    for (const Transfer& transfer : *transfers)
      size += transfer.IsStreamedUpload() ? transfer.request.header.size : 0;
  }
  return static_cast<double>(size) > upload_bytes_per_second_ * ToSeconds(max_delay_);
}

void CheckpointServer::QueueTransfer(FileDescriptor socket, CheckpointRequest request) {
  const std::lock_guard lock(mutex_);
  request.is_direct &= !stored_directory_.empty();
  // A worker is idle until its download ends, so downloads precede uploads and have slots of their own.
  const size_t limit = max_transfer_count_ / (request.is_upload ? 2 : 1);
  grant_times_.erase(request.header.key.unit_id);
  const size_t count = waiting_.size() + running_.size();
  if (request.has_alternative && count > 0 && index_.IsFullFor(request.header.key.unit_id))
    return SendReply(socket, CheckpointReply::kNoSpace);
  if (count >= limit || (request.has_alternative && !request.is_direct && IsBacklogged(request.header.size)))
    return SendReply(socket, CheckpointReply::kBusy);
  const auto is_upload = [](const Transfer& transfer) { return transfer.request.is_upload; };
  waiting_.insert(request.is_upload ? waiting_.end() : std::ranges::find_if(waiting_, is_upload),
                  {std::move(socket), request});
  work_available_.notify_one();
}

// While the store is full, one upload at a time finds out whether it still is.
CheckpointReply CheckpointServer::GrantUpload(uint64_t unit_id, TimePoint now) {
  std::erase_if(grant_times_, [&](const auto& grant) { return now - grant.second > kGrantLifetime; });
  const size_t count = waiting_.size() + running_.size() + grant_times_.size();
  if (count > 0 && index_.IsFullFor(unit_id)) return CheckpointReply::kNoSpace;
  if (count >= max_transfer_count_ / 2) return CheckpointReply::kBusy;
  grant_times_[unit_id] = now;
  return CheckpointReply::kAccepted;
}

CheckpointOffer CheckpointServer::AnswerQuery(const CheckpointQuery& query, bool has_neighbor) {
  const std::lock_guard lock(mutex_);
  if (has_neighbor && (query.is_late || index_.IsFullFor(query.key.unit_id) || IsBacklogged(0)))
    return {query.query_id, {}, CheckpointReply::kAccepted};
  if (query.is_upload) return {query.query_id, {}, GrantUpload(query.key.unit_id, GetMonotonicTime())};
  const CheckpointIndex::Entry* entry = index_.FindEntry(query.key, GetMonotonicTime());
  return {query.query_id, entry == nullptr ? std::nullopt : std::optional(entry->header)};
}

void CheckpointServer::RemoveUnits(const RangeSet& units) {
  const std::lock_guard lock(mutex_);
  index_.RemoveUnits(units);
  for (std::list<Transfer>* transfers : {&waiting_, &running_}) {
    for (Transfer& transfer : *transfers)
      transfer.is_cancelled |=
          transfer.request.is_upload && units.Contains(transfer.request.header.key.unit_id);
  }
  if (index_.has_obsolete_files()) work_available_.notify_one();
}

std::vector<CheckpointHeader> CheckpointServer::ListHeaders() {
  const std::lock_guard lock(mutex_);
  return index_.ListHeaders();
}

void CheckpointServer::ServeTransfers() {
  std::unique_lock lock(mutex_);
  const auto has_unpaced_work = [&] {
    return is_stopping_ || index_.has_obsolete_files() ||
           !std::ranges::all_of(waiting_, &Transfer::IsStreamedUpload) ||
           !std::ranges::all_of(running_, &Transfer::IsStreamedUpload);
  };
  for (TimePoint resume_time; !is_stopping_ || index_.has_obsolete_files();) {
    work_available_.wait(lock, [&] { return has_unpaced_work() || !waiting_.empty() || !running_.empty(); });
    work_available_.wait_until(lock, resume_time, has_unpaced_work);
    const TimePoint start_time = GetMonotonicTime();
    lock.unlock();
    const std::optional<uint64_t> size = RunTimeSlice(start_time + kTimeSlice, start_time >= resume_time);
    lock.lock();
    if (!size || on_change_) continue;
    const Duration duration = kCheckpointShareDivisor * (GetMonotonicTime() - start_time);
    // After an idle period, up to one more slice follows at once.
    resume_time = std::max(resume_time, start_time - kCheckpointShareDivisor * kTimeSlice) + duration;
    upload_bytes_per_second_ =
        (upload_bytes_per_second_ * ToSeconds(kUploadRateHorizon) + static_cast<double>(*size)) /
        ToSeconds(kUploadRateHorizon + duration);
  }
}

std::optional<uint64_t> CheckpointServer::RunTimeSlice(TimePoint end_time, bool may_stream_uploads) {
  std::optional<uint64_t> uploaded_size;
  for (TimePoint now = GetMonotonicTime(); now < end_time; now = GetMonotonicTime()) {
    std::unique_lock lock(mutex_);
    const std::vector<uint64_t> obsolete_files = index_.TakeObsoleteFiles();
    lock.unlock();
    if (on_change_ && !obsolete_files.empty()) on_change_();
    for (const uint64_t file_id : obsolete_files) RemoveFile(file_id);
    StartTransfers(now, may_stream_uploads);
    std::vector<pollfd> events;
    std::vector<std::list<Transfer>::iterator> transfers;
    for (auto transfer = running_.begin(); transfer != running_.end(); ++transfer) {
      if (transfer->IsStreamedUpload() && !may_stream_uploads) continue;
      const bool is_receiving =
          transfer->request.is_upload && transfer->offset < transfer->request.header.size;
      events.push_back({transfer->socket.get(), static_cast<int16_t>(is_receiving ? POLLIN : POLLOUT)});
      transfers.push_back(transfer);
    }
    // Without a transfer, this is the pause of those that wait for space.
    poll(events.data(), events.size(), 1);
    if (transfers.empty()) break;
    for (size_t index = 0; index < transfers.size(); ++index) {
      Transfer& transfer = *transfers[index];
      const uint64_t offset = transfer.offset;
      const bool is_running = AdvanceTransfer(transfer, events[index].revents != 0, now);
      if (transfer.IsStreamedUpload()) uploaded_size = uploaded_size.value_or(0) + transfer.offset - offset;
      if (is_running) continue;
      FinishTransfer(transfer);
      std::list<Transfer> finished;  // Closing a file may block.
      lock.lock();
      finished.splice(finished.end(), running_, transfers[index]);
      lock.unlock();
    }
  }
  return uploaded_size;
}

void CheckpointServer::StartTransfers(TimePoint now, bool may_stream_uploads) {
  const auto can_start = [&](const Transfer& transfer) {
    const auto is_competing = [&](const Transfer& other) {
      return !other.request.is_direct && other.request.is_upload == transfer.request.is_upload &&
             now - other.progress_time < kSlowTransferTime;
    };
    return transfer.request.is_direct ||
           ((may_stream_uploads || !transfer.request.is_upload) &&
            std::cmp_less(std::ranges::count_if(running_, is_competing), kMaxRunningTransferCount));
  };
  while (true) {
    std::unique_lock lock(mutex_);
    const auto transfer = std::ranges::find_if(waiting_, can_start);
    if (transfer == waiting_.end()) return;
    lock.unlock();
    const CheckpointReply reply = StartTransfer(*transfer, now);
    if (reply == CheckpointReply::kBusy) return;
    const bool is_direct = transfer->request.is_direct && (transfer->file_id & kOwnDirectoryFlag) == 0;
    SendReply(transfer->socket, reply, is_direct ? transfer->file_id : 0);
    lock.lock();
    transfer->request.is_direct = is_direct;
    if (reply == CheckpointReply::kAccepted && (!is_direct || transfer->request.is_upload)) {
      running_.splice(running_.end(), waiting_, transfer);
    } else {
      waiting_.erase(transfer);
    }
  }
}

void CheckpointServer::ClaimStoreDirectory() const {
  // See GetStoredCheckpointDirectory.
  if (!stored_directory_.empty())
    ClaimPrivateDirectory(GetParentDirectory(GetParentDirectory(stored_directory_)), "store_directory");
}

CheckpointReply CheckpointServer::StartTransfer(Transfer& transfer, TimePoint now) {
  const CheckpointHeader& header = transfer.request.header;
  const bool is_upload = transfer.request.is_upload;
  if (is_upload && !has_directory_) {
    has_directory_ = TryStorageOperation([&] {
      ClaimStoreDirectory();
      file_system_.CreateDirectories(directory_);
    });
    if (!has_directory_ && !stored_directory_.empty()) return CheckpointReply::kNoSpace;
  }
  const uint64_t available_size = is_upload ? GetAvailableSize(ResolvePinnedPath(directory_)) : 0;
  std::unique_lock lock(mutex_);
  if (is_upload) {
    if (transfer.is_cancelled) return CheckpointReply::kObsolete;
    const uint64_t size_limit = std::min(space_size_, available_size + index_.stored_size()) / space_divisor_;
    const CheckpointReply reply = index_.ReserveSpace(header, size_limit, now);
    if (reply != CheckpointReply::kAccepted) return reply;
    transfer.file_id = next_file_id_++;
  } else {
    const CheckpointIndex::Entry* entry = index_.FindEntry(header.key, now);
    if (entry == nullptr || entry->header.checksum != header.checksum) return CheckpointReply::kObsolete;
    transfer.file_id = entry->file_id;
  }
  lock.unlock();
  transfer.progress_time = now;
  if (is_upload && !on_change_)
    setsockopt(transfer.socket.get(), SOL_SOCKET, SO_RCVBUF, &kSocketBufferSize, sizeof kSocketBufferSize);
  has_directory_ &= TryStorageOperation([&] {
    transfer.file = file_system_.OpenFile(GetPath(transfer.file_id),
                                          is_upload ? OpenMode::kWritePrivate : OpenMode::kRead);
  });
  if (transfer.file) return CheckpointReply::kAccepted;
  lock.lock();
  if (is_upload) {
    index_.ReleaseSpace(header);
    return CheckpointReply::kNoSpace;
  }
  index_.RemoveUnits(RangeSet::Of(header.key.unit_id));
  return CheckpointReply::kObsolete;
}

bool CheckpointServer::AdvanceTransfer(Transfer& transfer, bool is_ready, TimePoint now) {
  const uint64_t size = transfer.request.header.size;
  if (transfer.offset == size) return false;
  if (!is_ready) return now - transfer.progress_time < kCheckpointStallTimeout;
  if (transfer.request.is_direct) {
    DirectUploadSignal signal{};
    if (recv(transfer.socket.get(), &signal, 1, 0) <= 0) return false;
    transfer.progress_time = now;
    if (signal == DirectUploadSignal::kSynced) transfer.offset = size;
    return transfer.offset < size;
  }
  buffer_.resize(kCopySize);
  const std::span part = std::span(buffer_).first(std::min<uint64_t>(kCopySize, size - transfer.offset));
  const uint64_t position = kCheckpointContentOffset + transfer.offset;
  try {
    const ssize_t count =
        transfer.request.is_upload
            ? recv(transfer.socket.get(), part.data(), part.size(), 0)
            : send(transfer.socket.get(), part.data(), transfer.file->Read(position, part), MSG_NOSIGNAL);
    if (count <= 0) return count < 0 && errno == EAGAIN;
    if (transfer.request.is_upload) {
      transfer.file->Write(position, part.first(count));
      if (!on_change_ && transfer.offset + count - transfer.synced_offset >= kMaxUnsyncedSize) {
        transfer.file->Sync();
        transfer.synced_offset = transfer.offset + count;
      }
    }
    transfer.offset += count;
    transfer.progress_time = GetMonotonicTime();
    return transfer.offset < size;
  } catch (const Error& error) {
    LogMessage(error.what());
    return false;
  }
}

void CheckpointServer::FinishTransfer(Transfer& transfer) {
  if (!transfer.request.is_upload) return;
  const CheckpointHeader& header = transfer.request.header;
  // With NFS, only a new descriptor shows what another host has written.
  transfer.file.reset();
  Bytes record = Serialize(header);
  record.resize(kCheckpointContentOffset - kRecordHeaderSize);
  bool is_stored = transfer.offset == header.size &&
                   WriteCheckedRecord(file_system_, GetPath(transfer.file_id), 0, run_id_, record);
  std::unique_lock lock(mutex_);
  index_.ReleaseSpace(header);
  is_stored = is_stored && !transfer.is_cancelled;
  if (is_stored) index_.AddEntry({header, transfer.file_id, GetMonotonicTime()});
  lock.unlock();
  if (!is_stored) return RemoveFile(transfer.file_id);
  if (on_change_) on_change_();
  const uint8_t confirmation = 1;
  std::ignore = send(transfer.socket.get(), &confirmation, 1, MSG_NOSIGNAL);
}

}  // namespace metacomm
