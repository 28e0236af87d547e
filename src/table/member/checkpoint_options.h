#pragma once

#include <string>
#include <vector>

#include "base/serialization.h"

namespace metacomm {

// --checkpoint, --checkpoint-commit and --checkpoint-signal. They do not determine results, so a resume may
// change them. Paths are relative to the scratch directory.
struct CheckpointOptions {
  std::vector<std::string> patterns;  // They include commit_pattern.
  int signal_number = 0;              // 0 for none.
  std::string commit_pattern;         // Empty for none.
  METACOMM_FIELDS(patterns, signal_number, commit_pattern)

  // Whether the patterns name exactly one path.
  bool HasSinglePath() const;
};

// `commit_pattern` and `signal_name` may be empty. Throws kInvalidArgument.
CheckpointOptions ParseCheckpointOptions(const std::vector<std::string>& patterns,
                                         const std::string& commit_pattern, const std::string& signal_name);

// The refusal of several files without a declaration. `cause` ends "--checkpoint PATTERNS".
std::string DescribeMissingCommit(const CheckpointOptions& options, std::string_view cause);

}  // namespace metacomm
