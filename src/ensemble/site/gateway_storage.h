#pragma once

#include "ensemble/site/result_relay.h"
#include "spool/spool.h"

namespace metacomm {

// A gateway's data directory: the spool, addressed by batch id, and the state file. Calls block.
class GatewayStorage {
 public:
  GatewayStorage(FileSystem& file_system, const std::string& directory, uint64_t run_id);

  // Returns the stored state, or an empty one if the file is missing or damaged.
  PersistentGatewayState ReadState();
  // Adds the spool's entries to `relay`.
  void RecoverBatches(ResultRelay& relay);

  // These log a failure instead of throwing: a gateway works without its disk, within its memory.
  void WriteState(const PersistentGatewayState& state);
  // Durable and cheaper than WriteState. ReadState returns the later of the two points.
  void WriteCommitPoint(const CommitPoint& point);
  // Returns whether all of `batches` are durable.
  bool WriteBatches(const std::vector<std::pair<uint64_t, SharedBytes>>& batches);
  // Returns no bytes if the entry is damaged.
  SharedBytes ReadBatch(uint64_t batch_id);
  void ReleaseBatches(const RangeSet& batch_ids);

 private:
  PersistentGatewayState ReadStateFile();

  FileSystem& file_system_;
  const std::string state_path_, commit_path_;
  const uint64_t run_id_;
  const bool has_run_before_;
  Spool spool_;
  std::map<uint64_t, uint64_t> entry_ids_;  // By batch id.
  bool is_state_stale_ = false;
  bool has_commit_file_ = false;
};

}  // namespace metacomm
