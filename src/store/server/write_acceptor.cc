#include "store/server/write_acceptor.h"

#include <fmt/format.h>

#include <utility>

#include "base/quantity.h"
#include "store/blob_disk_size.h"

namespace metacomm {
namespace {

constexpr uint64_t kUploadWindowChunkCount = 8;
constexpr uint64_t kUploadWindowSize = kUploadWindowChunkCount * kBlobChunkSize;
// The windows of all uploads, and so a gateway's buffers for them.
constexpr uint64_t kMaxTotalWindowSize = uint64_t{64} << 20;
// Each task has a thread. Together they must outlast a long turn of the event loop
// (journal/gateway-store-rate.md).
constexpr size_t kMaxWriteTaskCount = 8, kMaxStepCount = 128;
// A task has this many open files.
constexpr size_t kCommitGroupSize = 32;

}  // namespace

void WriteAcceptor::HandleRequest(uint64_t connection, const WriteRequest& request) {
  if (request.id.size == 0 || request.id.size > UINT64_MAX / 4)
    throw Error(ErrorCode::kProtocol, fmt::format("a blob has the invalid size {}", request.id.size));
  EndWrite(connection);
  writes_[connection] = {request};
  const bool needs_window = request.tail.empty() && !MayWriteDirectly(request);
  if (store_.is_listed() && !is_held_ && !needs_window) return StartWrite(connection);
  waiting_connections_.push_back(connection);
  StartWrites();
}

void WriteAcceptor::StartWrites() {
  while (store_.is_listed() && !is_held_ && !waiting_connections_.empty() &&
         window_size_ + kUploadWindowSize <= kMaxTotalWindowSize) {
    const uint64_t connection = waiting_connections_.front();
    waiting_connections_.pop_front();
    const auto write = writes_.find(connection);
    if (write != writes_.end() && !write->second.is_direct && !write->second.upload) StartWrite(connection);
  }
}

void WriteAcceptor::StartWrite(uint64_t connection) {
  Write& write = writes_.at(connection);
  WriteRequest& request = write.request;
  if (!store_.ReserveSpace(GetDiskSize(request.id), request.field_name)) {
    const StoreUsage usage = store_.GetUsage();
    environment_.SendStoreMessage(connection,
                                  WriteReply{request.write_id, WriteReply::kFull, 0,
                                             fmt::format("{} of {} are in use", FormatSize(usage.used_size),
                                                         FormatSize(usage.capacity))});
    return EndWrite(connection);
  }
  write.is_direct = MayWriteDirectly(request);
  if (write.is_direct)
    return environment_.SendStoreMessage(connection,
                                         WriteReply{request.write_id, WriteReply::kWriteDirectly});
  const uint64_t window_size = request.tail.empty() ? std::min(request.id.size, kUploadWindowSize) : 0;
  window_size_ += window_size;
  write.upload = std::make_shared<Upload>(
      Upload{connection, request.write_id, ++next_writer_id_, window_size, request.id, request.field_name});
  if (!request.tail.empty())
    return HandleChunk(connection, {request.checksum, std::exchange(request.tail, {})});
  environment_.SendStoreMessage(connection,
                                WriteReply{request.write_id, WriteReply::kUpload, kUploadWindowChunkCount});
}

void WriteAcceptor::HandleChunk(uint64_t connection, const UploadChunk& upload) {
  // The rest of the window follows a failure.
  const auto write = writes_.find(connection);
  if (write == writes_.end() || !write->second.upload) return;
  write->second.upload->chunks.push_back({upload.checksum, upload.tail});
  ScheduleUpload(write->second.upload);
  StartTasks();
}

void WriteAcceptor::ScheduleUpload(const std::shared_ptr<Upload>& upload) {
  if (!std::exchange(upload->is_scheduled, true)) waiting_uploads_.push_back(upload);
}

void WriteAcceptor::StartTasks() {
  for (; task_count_ < kMaxWriteTaskCount && !waiting_uploads_.empty(); ++task_count_) {
    const auto steps = std::make_shared<std::vector<Step>>();
    for (uint64_t size = 0;
         size < kUploadWindowSize && steps->size() < kMaxStepCount && !waiting_uploads_.empty();
         waiting_uploads_.pop_front()) {
      const std::shared_ptr<Upload>& upload = waiting_uploads_.front();
      steps->push_back({upload, upload->written_count, std::exchange(upload->chunks, {})});
      for (const BlobChunk& chunk : steps->back().chunks) size += chunk.contents.size();
    }
    const auto run_steps = [steps, reads_back = store_.has_read_error()](const BlobDirectory& directory) {
      for (size_t index = 0; index < steps->size(); index += kCommitGroupSize)
        RunSteps(directory,
                 std::span(*steps).subspan(index, std::min(kCommitGroupSize, steps->size() - index)),
                 reads_back);
    };
    store_.RunSyncTask(run_steps, [this, steps](const std::optional<Error>& failure) {
      --task_count_;
      FinishSteps(*steps, failure);
      StartTasks();
      StartWrites();
    });
  }
}

void WriteAcceptor::RunSteps(const BlobDirectory& directory, std::span<Step> steps, bool reads_back) {
  std::vector<Step*> last_steps;
  std::vector<BlobDirectory::Writer*> writers;
  for (Step& step : steps) {
    Upload& upload = *step.upload;
    uint64_t index = step.first_index;
    step.failure = CatchError([&] {
      for (const BlobChunk& chunk : step.chunks) {
        if (!IsValidChunk(upload.id, index++, chunk))
          throw Error(ErrorCode::kProtocol, "a chunk has a wrong checksum after its transfer to the gateway");
        if (!upload.writer)
          upload.writer = std::make_unique<BlobDirectory::Writer>(directory, upload.id, upload.writer_id);
        upload.writer->AppendChunk(chunk);
      }
    });
    if (step.failure || index < upload.id.CountChunks()) continue;
    last_steps.push_back(&step);
    writers.push_back(upload.writer.get());
  }
  const std::vector<std::optional<Error>> failures = BlobDirectory::Writer::CommitGroup(writers);
  for (size_t index = 0; index < failures.size(); ++index) {
    Step& step = *last_steps[index];
    step.failure = failures[index];
    step.is_committed = !step.failure;
    step.is_read_back = step.is_committed && reads_back;
    if (!step.is_read_back) continue;
    step.failure = CatchError([&] {
      if (!directory.ReadChunk(step.upload->id, 0))
        throw Error(ErrorCode::kSystem, "a new blob is damaged in " + directory.path());
    });
  }
  for (const Step& step : steps) {
    if (step.failure) LogMessage(step.failure->what());
    if (step.failure || step.is_committed || step.chunks.empty()) step.upload->writer.reset();
  }
}

void WriteAcceptor::FinishSteps(const std::vector<Step>& steps, const std::optional<Error>& task_failure) {
  std::vector<BlobId> committed_ids;
  for (const Step& step : steps) {
    Upload& upload = *step.upload;
    const std::optional<Error>& failure = task_failure ? task_failure : step.failure;
    upload.is_scheduled = false;
    upload.written_count += step.chunks.size();
    if (step.is_read_back) store_.SetReadError(failure.has_value());
    if (step.is_committed) {
      committed_ids.push_back(upload.id);
      FinishUpload(upload, failure);
    } else if (failure || step.chunks.empty()) {
      store_.ReleaseSpace(GetDiskSize(upload.id));
      FinishUpload(upload, failure);
    } else {
      if (upload.is_abandoned || !upload.chunks.empty()) ScheduleUpload(step.upload);
      if (upload.is_abandoned || step.first_index + kUploadWindowChunkCount >= upload.id.CountChunks())
        continue;
      environment_.SendStoreMessage(
          upload.connection,
          WriteReply{upload.write_id, WriteReply::kUpload, upload.written_count + kUploadWindowChunkCount});
    }
  }
  if (committed_ids.empty()) return;
  // A listing that has missed the files must end before they are added.
  store_.RunTask([](const BlobDirectory&) {},
                 [this, committed_ids = std::move(committed_ids)](const std::optional<Error>&) {
                   for (const BlobId& id : committed_ids) {
                     store_.ReleaseSpace(GetDiskSize(id));
                     store_.AddFile({id});
                   }
                 });
}

void WriteAcceptor::FinishUpload(const Upload& upload, const std::optional<Error>& failure) {
  window_size_ -= upload.window_size;
  if (upload.is_abandoned) return;
  WriteReply reply{upload.write_id, WriteReply::kStored};
  if (failure) {
    reply.status = failure->code() == ErrorCode::kDiskFull ? WriteReply::kFull : WriteReply::kFailed;
    reply.message = failure->what();
    if (reply.status == WriteReply::kFull) store_.RecordRefusal(GetDiskSize(upload.id), upload.field_name);
  } else {
    store_.RecordStoredField(upload.field_name);
  }
  writes_.erase(upload.connection);
  environment_.SendStoreMessage(upload.connection, reply);
}

void WriteAcceptor::HandleDirectWriteEnd(uint64_t connection, const DirectWriteEnd& end) {
  uint64_t reserved_size = 0;
  if (const auto write = writes_.find(connection); write != writes_.end()) {
    if (std::exchange(write->second.is_direct, false)) reserved_size = GetDiskSize(write->second.request.id);
    if (end.is_stored) store_.RecordStoredField(write->second.request.field_name);
    EndWrite(connection);
  }
  // A gateway that has replaced the granting one may have another directory.
  const auto is_present = std::make_shared<bool>();
  store_.RunTask(
      [end, is_present](const BlobDirectory& directory) {
        *is_present = end.is_stored && directory.HasOriginal(end.id);
      },
      [this, end, is_present, reserved_size](const std::optional<Error>&) {
        store_.ReleaseSpace(reserved_size);
        if (*is_present) store_.AddFile({end.id});
      });
}

void WriteAcceptor::EndWrite(uint64_t connection) {
  const auto entry = writes_.extract(connection);
  if (!entry) return;
  const Write& write = entry.mapped();
  if (write.is_direct) store_.ReleaseSpace(GetDiskSize(write.request.id));
  if (!write.upload) return;
  write.upload->is_abandoned = true;
  write.upload->chunks.clear();
  ScheduleUpload(write.upload);
  StartTasks();
}

}  // namespace metacomm
