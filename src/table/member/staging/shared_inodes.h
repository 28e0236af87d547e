// Chooses the input files that are too large to copy for each attempt (docs/internals/tables.md).
#pragma once

#include <filesystem>

#include "table/input/table_job.h"

namespace metacomm {

struct InodeSharing {
  std::set<std::string> targets;  // Members get links to one inode.
  uint64_t size = 0;              // Of those.
  bool has_space = true;          // The scratch file system could hold a copy of each for every processor.
  uint64_t space_per_processor = 0;
};

// With `intercepts_writes`, the observer replaces a link by a copy before a member opens it for writing.
InodeSharing ChooseSharedInodes(std::vector<const InputFile*> files,
                                const std::filesystem::path& scratch_root, bool intercepts_writes);

}  // namespace metacomm
