#pragma once

#include "base/serialization.h"

namespace metacomm {

// The sites of an MPI job that have been unreachable for reissue_timeout, by name, with the Unix time of the
// last contact in microseconds.
using LostSites = std::map<std::string, uint64_t>;

// FrameType::kRunState: what a gateway knows of the run. It tells an agent that connects, and all at a
// change.
struct RunState {
  bool has_master = false;  // It has a path to the master, or to rank 0.
  bool has_ended = false;   // The master has announced the end of the ensemble.
  bool is_aborted = false;
  LostSites lost_sites;
  bool has_remote_client = false;  // A rank or agent on another host is connected to it.
  bool operator==(const RunState&) const = default;
  METACOMM_FIELDS(has_master, has_ended, is_aborted, lost_sites, has_remote_client)
};

}  // namespace metacomm
