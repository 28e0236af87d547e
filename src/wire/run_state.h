#pragma once

#include "base/serialization.h"

namespace metacomm {

// FrameType::kRunState: what a gateway knows of the run. It tells an agent that connects, and all at a
// change.
struct RunState {
  bool has_master = false;  // It has a path to the master, or to rank 0.
  bool has_ended = false;   // The master has announced the end of the ensemble.
  bool is_aborted = false;
  bool operator==(const RunState&) const = default;
  METACOMM_FIELDS(has_master, has_ended, is_aborted)
};

}  // namespace metacomm
