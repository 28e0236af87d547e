#include "gateway/checkpoint/checkpoint_server.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/files/pinned_directory.h"
#include "base/system/background_thread.h"
#include "ensemble/input/checked_record.h"

namespace metacomm {
namespace {

// A file begins with a record of its header, which is written last. After a power loss, the header's checksum
// of the contents shows a file that is incomplete.
constexpr uint64_t kContentOffset = 128;
// Results compete with checkpoints for no longer than this at a time.
constexpr Duration kTimeSlice = 50ms;
// Transfers that make progress. One that has not for kSlowTransferTime does not count.
constexpr size_t kMaxRunningCount = 4;
constexpr Duration kSlowTransferTime = 1s;
// The kernel fills or drains a socket's buffer between the time slices too.
constexpr int kSocketBufferSize = 128 << 10;
constexpr size_t kCopySize = 256 << 10;
// A sync of the spool may have to wait for all unwritten data of its file system.
constexpr uint64_t kMaxUnsyncedSize = 8 << 20;

// A slot is kept for this long while its worker copies the state.
constexpr Duration kGrantLifetime = 2s;
constexpr size_t kMaxUploadCount = CheckpointServer::kMaxTransferCount / 2;

// A new socket's buffer has space for these few bytes.
void SendReply(const FileDescriptor& socket, CheckpointReply reply) {
  const Bytes body = Serialize(reply);
  const FrameHeader header = EncodeFrameHeader(FrameType::kCheckpoint, body.size());
  const std::string frame = std::string(AsText(header)).append(AsText(body));
  std::ignore = send(socket.get(), frame.data(), frame.size(), MSG_NOSIGNAL);
}

}  // namespace

CheckpointServer::CheckpointServer(const ProcessContext& context, FileSystem& file_system)
    : file_system_(file_system),
      directory_(context.data_directory + "/checkpoints"),
      run_id_(context.run.id),
      spool_size_limit_(context.job.spool_size_limit),
      site_(context.site) {
  TryStorageOperation([this] { RecoverFiles(); });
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

void CheckpointServer::RecoverFiles() {
  for (const std::string& name : file_system_.ListDirectory(directory_)) {
    const uint64_t file_id = std::strtoull(name.c_str(), nullptr, 10);
    next_file_id_ = std::max(next_file_id_, file_id + 1);
    const auto record =
        ReadCheckedRecord(file_system_, GetPath(file_id), 0, run_id_, kContentOffset - kRecordHeaderSize);
    const auto header = record ? Deserialize<CheckpointHeader>(*record) : CheckpointHeader();
    if (record &&
        file_system_.OpenFile(GetPath(file_id), OpenMode::kRead)->GetSize() == kContentOffset + header.size) {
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
  if (connections_.size() >= kMaxTransferCount) connections_.pop_front();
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

void CheckpointServer::QueueTransfer(FileDescriptor socket, const CheckpointRequest& request) {
  const std::lock_guard lock(mutex_);
  // A worker is idle until its download ends, so downloads precede uploads and have slots of their own.
  const size_t limit = request.is_upload ? kMaxUploadCount : kMaxTransferCount;
  grant_times_.erase(request.header.key.unit_id);
  if (waiting_.size() + running_.size() >= limit) return SendReply(socket, CheckpointReply::kBusy);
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
  if (count >= kMaxUploadCount) return CheckpointReply::kBusy;
  grant_times_[unit_id] = now;
  return CheckpointReply::kAccepted;
}

CheckpointOffer CheckpointServer::AnswerQuery(const CheckpointQuery& query) {
  const std::lock_guard lock(mutex_);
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

void CheckpointServer::ServeTransfers() {
  std::unique_lock lock(mutex_);
  for (TimePoint resume_time; !is_stopping_;) {
    work_available_.wait(lock, [&] {
      return is_stopping_ || !waiting_.empty() || !running_.empty() || index_.has_obsolete_files();
    });
    work_available_.wait_until(lock, resume_time, [&] { return is_stopping_; });
    const TimePoint start_time = GetMonotonicTime();
    lock.unlock();
    RunTimeSlice(start_time + kTimeSlice);
    lock.lock();
    // After an idle period, up to one more slice follows at once.
    resume_time = std::max(resume_time, start_time - kCheckpointShareDivisor * kTimeSlice) +
                  kCheckpointShareDivisor * (GetMonotonicTime() - start_time);
  }
}

void CheckpointServer::RunTimeSlice(TimePoint end_time) {
  for (TimePoint now = GetMonotonicTime(); now < end_time; now = GetMonotonicTime()) {
    std::unique_lock lock(mutex_);
    const std::vector<uint64_t> obsolete_files = index_.TakeObsoleteFiles();
    lock.unlock();
    for (const uint64_t file_id : obsolete_files) RemoveFile(file_id);
    StartTransfers(now);
    if (running_.empty()) return;
    std::vector<pollfd> events;
    for (const Transfer& transfer : running_) {
      const bool is_complete = transfer.offset == transfer.request.header.size;
      events.push_back({transfer.socket.get(),
                        static_cast<int16_t>(transfer.request.is_upload && !is_complete ? POLLIN : POLLOUT)});
    }
    poll(events.data(), events.size(), 1);
    auto transfer = running_.begin();
    for (const pollfd& event : events) {
      const auto current = transfer++;
      if (AdvanceTransfer(*current, event.revents != 0, now)) continue;
      FinishTransfer(*current);
      std::list<Transfer> finished;  // Closing a file may block.
      lock.lock();
      finished.splice(finished.end(), running_, current);
      lock.unlock();
    }
  }
}

void CheckpointServer::StartTransfers(TimePoint now) {
  const auto is_fast = [&](const Transfer& transfer) {
    return now - transfer.progress_time < kSlowTransferTime;
  };
  while (std::cmp_less(std::ranges::count_if(running_, is_fast), kMaxRunningCount)) {
    std::unique_lock lock(mutex_);
    if (waiting_.empty()) return;
    const auto transfer = waiting_.begin();
    lock.unlock();
    const CheckpointReply reply = StartTransfer(*transfer, now);
    if (reply == CheckpointReply::kBusy) return;
    SendReply(transfer->socket, reply);
    lock.lock();
    if (reply == CheckpointReply::kAccepted) {
      running_.splice(running_.end(), waiting_, transfer);
    } else {
      waiting_.erase(transfer);
    }
  }
}

CheckpointReply CheckpointServer::StartTransfer(Transfer& transfer, TimePoint now) {
  const CheckpointHeader& header = transfer.request.header;
  const bool is_upload = transfer.request.is_upload;
  const uint64_t available_size =
      is_upload ? GetAvailableSize(ResolvePinnedPath(GetParentDirectory(directory_))) : 0;
  std::unique_lock lock(mutex_);
  if (is_upload) {
    if (transfer.is_cancelled) return CheckpointReply::kObsolete;
    const uint64_t size_limit =
        std::min(spool_size_limit_, available_size + index_.stored_size()) / kCheckpointShareDivisor;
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
  setsockopt(transfer.socket.get(), SOL_SOCKET, is_upload ? SO_RCVBUF : SO_SNDBUF, &kSocketBufferSize,
             sizeof kSocketBufferSize);
  has_directory_ = TryStorageOperation([&] {
    if (!has_directory_) file_system_.CreateDirectories(directory_);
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
  buffer_.resize(kCopySize);
  const std::span part = std::span(buffer_).first(std::min<uint64_t>(kCopySize, size - transfer.offset));
  const uint64_t position = kContentOffset + transfer.offset;
  try {
    const ssize_t count =
        transfer.request.is_upload
            ? recv(transfer.socket.get(), part.data(), part.size(), 0)
            : send(transfer.socket.get(), part.data(), transfer.file->Read(position, part), MSG_NOSIGNAL);
    if (count <= 0) return count < 0 && errno == EAGAIN;
    if (transfer.request.is_upload) {
      transfer.file->Write(position, part.first(count));
      if (transfer.offset + count - transfer.synced_offset >= kMaxUnsyncedSize) {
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
  Bytes record = Serialize(header);
  record.resize(kContentOffset - kRecordHeaderSize);
  bool is_stored = transfer.offset == header.size &&
                   WriteCheckedRecord(file_system_, GetPath(transfer.file_id), 0, run_id_, record);
  std::unique_lock lock(mutex_);
  index_.ReleaseSpace(header);
  is_stored = is_stored && !transfer.is_cancelled;
  if (is_stored) index_.AddEntry({header, transfer.file_id, GetMonotonicTime()});
  lock.unlock();
  if (!is_stored) return RemoveFile(transfer.file_id);
  const uint8_t confirmation = 1;
  std::ignore = send(transfer.socket.get(), &confirmation, 1, MSG_NOSIGNAL);
}

}  // namespace metacomm
