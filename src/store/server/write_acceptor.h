#pragma once

#include <deque>

#include "store/server/local_store.h"

namespace metacomm {

// Reserves the space for each blob that a worker writes, and writes it for a worker that does not see the
// store's directory.
class WriteAcceptor {
 public:
  WriteAcceptor(const ProcessContext& context, LocalStore& store, StoreEnvironment& environment)
      : context_(context), store_(store), environment_(environment) {}

  void HandleRequest(uint64_t connection, const WriteRequest& request);
  void HandleChunk(uint64_t connection, const UploadChunk& upload);
  void HandleDirectWriteEnd(uint64_t connection, const DirectWriteEnd& end);
  void HandleDisconnected(uint64_t connection) { EndWrite(connection); }
  // Answers the requests that have waited for the store's listing, or for the end of other uploads.
  void StartWrites();
  // New requests wait while it is set.
  void SetHeld(bool is_held) { is_held_ = is_held; }
  bool is_held() const { return is_held_; }

 private:
  // Only disk tasks use it.
  struct Upload {
    std::unique_ptr<BlobDirectory::Writer> writer;
    bool has_failed = false;
  };
  struct Write {
    WriteRequest request;
    bool is_reserved = false;
    std::shared_ptr<Upload> upload;
    uint64_t received_count = 0;
  };

  bool MayWriteDirectly(const WriteRequest& request) const {
    return request.token == context_.incarnation && !store_.has_read_error();
  }
  void StartWrite(uint64_t connection);
  void CommitUpload(uint64_t connection, const WriteRequest& request, const std::shared_ptr<Upload>& upload);
  void HandleWrittenChunk(uint64_t connection, const WriteRequest& request, uint64_t index,
                          const std::optional<Error>& failure);
  void EndWrite(uint64_t connection, const std::optional<WriteReply>& reply = std::nullopt);

  const ProcessContext& context_;
  LocalStore& store_;
  StoreEnvironment& environment_;
  std::map<uint64_t, Write> writes_;          // By connection.
  std::deque<uint64_t> waiting_connections_;  // In the order of their requests.
  size_t window_chunk_count_ = 0;             // Of all uploads.
  bool is_held_ = false;
  uint64_t next_writer_id_ = context_.incarnation;
};

}  // namespace metacomm
