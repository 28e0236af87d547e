#pragma once

#include <string>
#include <vector>

#include "base/serialization.h"

namespace metacomm {

// --checkpoint and --checkpoint-signal. They do not determine results, so a resume may change them.
struct CheckpointOptions {
  std::vector<std::string> patterns;  // Relative to the scratch directory.
  int signal_number = 0;              // 0 for none.
  METACOMM_FIELDS(patterns, signal_number)
};

// `signal_name` may be empty. Throws kInvalidArgument.
CheckpointOptions ParseCheckpointOptions(const std::vector<std::string>& patterns,
                                         const std::string& signal_name);

}  // namespace metacomm
