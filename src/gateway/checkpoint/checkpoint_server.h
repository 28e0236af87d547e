#pragma once

#include <condition_variable>
#include <list>
#include <thread>

#include "base/files/file_system.h"
#include "gateway/checkpoint/checkpoint_index.h"
#include "transport/connection.h"

namespace metacomm {

// Stores a site's checkpoints on a gateway's disk, and serves them (docs/internals/checkpoints.md). A thread
// of its own does all transfers, for at most a quarter of the time. The methods do not block, and belong to
// the loop of the connections.
class CheckpointServer {
 public:
  // The transfers that may wait or run, each with a descriptor.
  static constexpr size_t kMaxTransferCount = 128;

  // Blocks while it reads the headers of the stored checkpoints.
  CheckpointServer(const ProcessContext& context, FileSystem& file_system);
  ~CheckpointServer();

  // Takes a connection with the role kCheckpointClient, inside the Listener's handler.
  void AddConnection(std::unique_ptr<Connection> connection);
  CheckpointOffer AnswerQuery(const CheckpointQuery& query);
  // Also ends the uploads of these units.
  void RemoveUnits(const RangeSet& units);

 private:
  struct Transfer {
    FileDescriptor socket;
    CheckpointRequest request;
    std::unique_ptr<File> file;
    uint64_t file_id = 0;
    uint64_t offset = 0, synced_offset = 0;  // In the contents.
    TimePoint progress_time;
    bool is_cancelled = false;  // Guarded by mutex_.
  };

  std::string GetPath(uint64_t file_id) const { return directory_ + '/' + std::to_string(file_id); }
  // Adds the complete files of this run to the index, and removes all others.
  void RecoverFiles();
  void RemoveFile(uint64_t file_id);
  CheckpointReply GrantUpload(uint64_t unit_id, TimePoint now);
  void QueueTransfer(FileDescriptor socket, const CheckpointRequest& request);
  // The methods below run on thread_.
  void ServeTransfers();
  void RunTimeSlice(TimePoint end_time);
  void StartTransfers(TimePoint now);
  CheckpointReply StartTransfer(Transfer& transfer, TimePoint now);
  // Returns false once the transfer has ended.
  bool AdvanceTransfer(Transfer& transfer, bool is_ready, TimePoint now);
  void FinishTransfer(Transfer& transfer);

  FileSystem& file_system_;
  const std::string directory_;
  const uint64_t run_id_, spool_size_limit_;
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
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace metacomm
