#pragma once

#include <condition_variable>
#include <list>
#include <thread>

#include "base/files/file_system.h"
#include "ensemble/checkpoint/server/checkpoint_index.h"
#include "transport/connection.h"

namespace metacomm {

// Stores checkpoints for a gateway or a neighbor, and serves them (docs/internals/checkpoints.md). A thread
// of its own does all transfers. The methods do not block, and belong to the loop of the connections.
class CheckpointServer {
 public:
  // The transfers that may wait or run, each with a descriptor. Four times as many if workers write the
  // files.
  static constexpr size_t kMaxTransferCount = 128;

  // These block while they read the headers of the stored checkpoints. A gateway receives uploads for at most
  // a quarter of the time.
  CheckpointServer(const ProcessContext& context, FileSystem& file_system);
  // For a neighbor. Its thread calls `on_change` after it has stored or removed a checkpoint.
  CheckpointServer(const ProcessContext& context, FileSystem& file_system, std::function<void()> on_change);
  ~CheckpointServer();

  // Takes a connection with the role kCheckpointClient, inside the Listener's handler.
  void AddConnection(std::unique_ptr<Connection> connection);
  // With `has_neighbor`, an upload gets a slot even if the gateway is likely to pass it on.
  CheckpointOffer AnswerQuery(const CheckpointQuery& query, bool has_neighbor = false);
  // Also ends the uploads of these units.
  void RemoveUnits(const RangeSet& units);
  std::vector<CheckpointHeader> ListHeaders();

 private:
  struct Transfer {
    FileDescriptor socket;
    CheckpointRequest request;
    std::unique_ptr<File> file;
    uint64_t file_id = 0;
    uint64_t offset = 0, synced_offset = 0;  // In the contents.
    TimePoint progress_time;
    bool is_cancelled = false;  // Guarded by mutex_.

    // Whether its contents pass through this process into a file.
    bool IsStreamedUpload() const { return request.is_upload && !request.is_direct; }
  };

  std::string GetPath(uint64_t file_id) const;
  // Adds the complete files of this run to the index, and removes all others.
  void RecoverFiles(const std::string& directory, uint64_t id_flag);
  void RemoveFile(uint64_t file_id);
  CheckpointReply GrantUpload(uint64_t unit_id, TimePoint now);
  // Whether an upload of `size` would be stored late. Needs mutex_.
  bool IsBacklogged(uint64_t size) const;
  void QueueTransfer(FileDescriptor socket, CheckpointRequest request);
  // The methods below run on thread_.
  void ServeTransfers();
  // Returns the bytes that streamed uploads have written, or nullopt if none has run.
  std::optional<uint64_t> RunTimeSlice(TimePoint end_time, bool may_stream_uploads);
  void StartTransfers(TimePoint now, bool may_stream_uploads);
  // Throws unless the store around stored_directory_ is this user's.
  void ClaimStoreDirectory() const;
  CheckpointReply StartTransfer(Transfer& transfer, TimePoint now);
  // Returns false once the transfer has ended.
  bool AdvanceTransfer(Transfer& transfer, bool is_ready, TimePoint now);
  void FinishTransfer(Transfer& transfer);

  FileSystem& file_system_;
  const std::function<void()> on_change_;  // Empty for a gateway.
  const std::string own_directory_, stored_directory_;
  const std::string& directory_ = stored_directory_.empty() ? own_directory_ : stored_directory_;
  const uint64_t run_id_, space_size_;
  const uint64_t space_divisor_;
  const size_t max_transfer_count_ = kMaxTransferCount * (stored_directory_.empty() ? 1 : 4);
  const Duration max_delay_;
  const SiteIndex site_;
  std::list<std::unique_ptr<Connection>> connections_;  // Until their request arrives.
  std::map<uint64_t, TimePoint> grant_times_;           // By unit, until its upload arrives.
  uint64_t next_file_id_ = 1;
  bool has_directory_ = false;
  Bytes buffer_;

  std::mutex mutex_;  // Guards the members below. Only thread_ removes transfers, or changes running_.
  std::condition_variable work_available_;
  CheckpointIndex index_;
  std::list<Transfer> waiting_, running_;
  double upload_bytes_per_second_ = 25e6;  // Of streamed uploads, with their pauses.
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace metacomm
