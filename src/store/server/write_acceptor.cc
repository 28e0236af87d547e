#include "store/server/write_acceptor.h"

#include <fmt/format.h>

#include <utility>

#include "base/quantity.h"

namespace metacomm {
namespace {

// It bounds a gateway's buffers for uploads to 64 MiB.
constexpr size_t kMaxUploadedChunkCount = 256;
constexpr uint64_t kUploadWindowChunkCount = 8;

uint64_t CountWindowChunks(const BlobId& id) { return std::min(id.CountChunks(), kUploadWindowChunkCount); }

}  // namespace

void WriteAcceptor::HandleRequest(uint64_t connection, const WriteRequest& request) {
  if (request.id.size == 0 || request.id.size > UINT64_MAX / 4)
    throw Error(ErrorCode::kProtocol, fmt::format("a blob has the invalid size {}", request.id.size));
  EndWrite(connection);
  writes_[connection] = {request};
  if (store_.is_listed() && !is_held_ && MayWriteDirectly(request)) return StartWrite(connection);
  waiting_connections_.push_back(connection);
  StartWrites();
}

void WriteAcceptor::StartWrites() {
  while (store_.is_listed() && !is_held_ && !waiting_connections_.empty() &&
         window_chunk_count_ + kUploadWindowChunkCount <= kMaxUploadedChunkCount) {
    const uint64_t connection = waiting_connections_.front();
    waiting_connections_.pop_front();
    if (const auto write = writes_.find(connection); write != writes_.end() && !write->second.is_reserved)
      StartWrite(connection);
  }
}

void WriteAcceptor::StartWrite(uint64_t connection) {
  Write& write = writes_.at(connection);
  const WriteRequest& request = write.request;
  write.is_reserved = store_.ReserveSpace(request.id.size, request.field_name);
  if (!write.is_reserved) {
    const StoreUsage usage = store_.GetUsage();
    return EndWrite(connection,
                    WriteReply{.status = WriteReply::kFull,
                               .message = fmt::format("{} of {} are in use", FormatSize(usage.used_size),
                                                      FormatSize(usage.capacity))});
  }
  if (MayWriteDirectly(request))
    return environment_.SendStoreMessage(connection,
                                         WriteReply{request.write_id, WriteReply::kWriteDirectly});
  write.upload = std::make_shared<Upload>();
  window_chunk_count_ += CountWindowChunks(request.id);
  environment_.SendStoreMessage(connection,
                                WriteReply{request.write_id, WriteReply::kUpload, kUploadWindowChunkCount});
}

void WriteAcceptor::HandleChunk(uint64_t connection, const UploadChunk& upload) {
  // The rest of the window follows a failure.
  const auto entry = writes_.find(connection);
  if (entry == writes_.end() || !entry->second.upload) return;
  Write& write = entry->second;
  const uint64_t index = write.received_count++;
  // The last chunk's task moves the writer here, where the end of the connection does not reach it.
  const auto complete_upload =
      index + 1 == write.request.id.CountChunks() ? std::make_shared<Upload>() : nullptr;
  store_.RunTask(
      [state = write.upload, complete_upload, writer_id = ++next_writer_id_, id = write.request.id, index,
       chunk = BlobChunk{upload.checksum, upload.tail}](const BlobDirectory& directory) {
        if (std::exchange(state->has_failed, true))
          throw Error(ErrorCode::kSystem, "an earlier chunk of the blob was not written");
        if (!IsValidChunk(id, index, chunk))
          throw Error(ErrorCode::kProtocol, "a chunk has a wrong checksum after its transfer to the gateway");
        if (!state->writer) state->writer = std::make_unique<BlobDirectory::Writer>(directory, id, writer_id);
        state->writer->AppendChunk(chunk);
        if (complete_upload) complete_upload->writer = std::move(state->writer);
        state->has_failed = false;
      },
      [this, connection, request = write.request, index,
       complete_upload](const std::optional<Error>& failure) {
        if (complete_upload && !failure) return CommitUpload(connection, request, complete_upload);
        HandleWrittenChunk(connection, request, index, failure);
      });
}

void WriteAcceptor::CommitUpload(uint64_t connection, const WriteRequest& request,
                                 const std::shared_ptr<Upload>& upload) {
  environment_.RunSyncTask([this, connection, request, upload](FileSystem&) {
    std::optional<Error> failure;
    try {
      std::exchange(upload->writer, nullptr)->Commit();
    } catch (const Error& error) {
      LogMessage(error.what());
      failure = error;
    }
    // A listing that has missed the file must end before it is added.
    return [this, connection, request, failure] {
      const bool reads_back = !failure && store_.has_read_error();
      store_.RunTask(
          [reads_back, id = request.id](const BlobDirectory& directory) {
            if (reads_back && !directory.ReadChunk(id, 0))
              throw Error(ErrorCode::kSystem, "a new blob is damaged in " + directory.path());
          },
          [this, connection, request, failure, reads_back](const std::optional<Error>& read_failure) {
            if (reads_back) store_.SetReadError(read_failure.has_value());
            if (reads_back && read_failure) store_.AddFile({request.id});
            HandleWrittenChunk(connection, request, request.id.CountChunks() - 1,
                               reads_back ? read_failure : failure);
          });
    };
  });
}

void WriteAcceptor::HandleWrittenChunk(uint64_t connection, const WriteRequest& request, uint64_t index,
                                       const std::optional<Error>& failure) {
  const bool is_stored = !failure && index + 1 == request.id.CountChunks();
  if (is_stored) {
    store_.AddFile({request.id});
    store_.RecordStoredField(request.field_name);
  }
  const auto write = writes_.find(connection);
  if (write == writes_.end() || write->second.request.write_id != request.write_id) return;
  if (failure) {
    const bool is_full = failure->code() == ErrorCode::kDiskFull;
    if (is_full) store_.RecordRefusal(request.id.size, request.field_name);
    EndWrite(connection, WriteReply{.status = is_full ? WriteReply::kFull : WriteReply::kFailed,
                                    .message = failure->what()});
  } else if (is_stored) {
    EndWrite(connection, WriteReply{.status = WriteReply::kStored});
  } else if (index + kUploadWindowChunkCount < request.id.CountChunks()) {
    environment_.SendStoreMessage(
        connection, WriteReply{request.write_id, WriteReply::kUpload, index + 1 + kUploadWindowChunkCount});
  }
  StartWrites();
}

void WriteAcceptor::HandleDirectWriteEnd(uint64_t connection, const DirectWriteEnd& end) {
  uint64_t reserved_size = 0;
  if (const auto write = writes_.find(connection); write != writes_.end()) {
    if (std::exchange(write->second.is_reserved, false)) reserved_size = write->second.request.id.size;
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

void WriteAcceptor::EndWrite(uint64_t connection, const std::optional<WriteReply>& reply) {
  auto entry = writes_.extract(connection);
  if (!entry) return;
  Write& write = entry.mapped();
  if (write.is_reserved) store_.ReleaseSpace(write.request.id.size);
  if (write.upload) {
    window_chunk_count_ -= CountWindowChunks(write.request.id);
    store_.RunTask([upload = write.upload](const BlobDirectory&) { upload->writer.reset(); },
                   [](const std::optional<Error>&) {});
  }
  if (!reply) return;
  environment_.SendStoreMessage(connection,
                                WriteReply{write.request.write_id, reply->status, 0, reply->message});
}

}  // namespace metacomm
