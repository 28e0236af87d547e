#pragma once

#include <deque>
#include <unordered_map>

#include "store/server/local_store.h"

namespace metacomm {

// Reserves the space for each blob that a worker writes, and writes it for a worker that does not see the
// store's directory. Several tasks write at once. The uploads that arrive while all are busy share the next
// task, and are committed as a group.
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
  // It keeps its reserved space and its window until its last task has ended.
  struct Upload {
    uint64_t connection = 0, write_id = 0, writer_id = 0, window_size = 0;
    BlobId id;
    std::string field_name;
    std::vector<BlobChunk> chunks;  // Received, and in no task yet.
    uint64_t written_count = 0;
    bool is_scheduled = false;  // It is in a task, or waits for one.
    bool is_abandoned = false;
    std::unique_ptr<BlobDirectory::Writer> writer;  // Only tasks use it.
  };
  // What one task does for one upload. A step without chunks removes the unfinished file.
  struct Step {
    std::shared_ptr<Upload> upload;
    uint64_t first_index = 0;
    std::vector<BlobChunk> chunks;
    bool is_committed = false, is_read_back = false;
    std::optional<Error> failure;
  };
  struct Write {
    WriteRequest request;
    bool is_direct = false;  // It has reserved space, and got kWriteDirectly.
    std::shared_ptr<Upload> upload;
  };

  bool MayWriteDirectly(const WriteRequest& request) const {
    return request.token == context_.incarnation && !store_.has_read_error();
  }
  void StartWrite(uint64_t connection);
  void ScheduleUpload(const std::shared_ptr<Upload>& upload);
  void StartTasks();
  // Runs in the background.
  static void RunSteps(const BlobDirectory& directory, std::span<Step> steps, bool reads_back);
  void FinishSteps(const std::vector<Step>& steps, const std::optional<Error>& task_failure);
  void FinishUpload(const Upload& upload, const std::optional<Error>& failure);
  void EndWrite(uint64_t connection);

  const ProcessContext& context_;
  LocalStore& store_;
  StoreEnvironment& environment_;
  std::unordered_map<uint64_t, Write> writes_;  // By connection.
  std::deque<uint64_t> waiting_connections_;    // In the order of their requests.
  std::deque<std::shared_ptr<Upload>> waiting_uploads_;
  uint64_t window_size_ = 0;  // Of all uploads.
  size_t task_count_ = 0;
  bool is_held_ = false;
  uint64_t next_writer_id_ = context_.incarnation;
};

}  // namespace metacomm
