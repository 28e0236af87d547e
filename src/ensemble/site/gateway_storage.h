#pragma once

#include "ensemble/site/gateway_environment.h"

namespace metacomm {

// The state files in a gateway's data directory. Calls block.
class GatewayStorage {
 public:
  // It must precede the spool, whose lock file shows that the gateway has run before.
  GatewayStorage(FileSystem& file_system, const std::string& directory, uint64_t run_id);

  // Returns the stored state, or an empty one if the file is missing or damaged.
  PersistentGatewayState ReadState();

  // These log a failure instead of throwing: a gateway works without its disk, within its memory.
  void WriteState(const PersistentGatewayState& state);
  // Durable and cheaper than WriteState. ReadState returns the later of the two points.
  void WriteCommitPoint(const CommitPoint& point);
  // Whether the latest WriteState has failed. A batch is of no use after a restart without its type.
  bool is_state_stale() const { return is_state_stale_; }

 private:
  PersistentGatewayState ReadStateFile();

  FileSystem& file_system_;
  const std::string state_path_, commit_path_;
  const uint64_t run_id_;
  const bool has_run_before_;
  bool is_state_stale_ = false;
  bool has_commit_file_ = false;
};

}  // namespace metacomm
