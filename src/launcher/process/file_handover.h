// At the end of a replay, the worker goes over from its private copies to the real files. A file that only
// this rank has written gets the contents that it had at the last event. No other file loses a byte, or its
// inode.
#pragma once

#include "launcher/process/file_overlay.h"

namespace metacomm {

// By the paths of the private copies.
struct OpenCopies {
  std::set<std::string> rank_paths;     // Of the descriptors that the rank's process can open again.
  std::set<std::string> written_paths;  // Those of them that it can write.
  std::set<std::string> fixed_paths;    // Another process can write them, or they have a writable mapping.
};

struct Handover {
  uint64_t event_count = 0;  // Of the log.
  bool has_moved = false;
  OpenCopies open_copies;
};

struct HandoverResult {
  std::set<std::filesystem::path> settled_paths;  // Of the files that now equal the replay's view.
  // For each file whose unlogged changes were taken back: the index of the first.
  std::map<std::string, uint64_t> undone_changes;
  // The directories, links and closed empty files that were created after the last event, with their indices.
  // They stay, since others may have seen them.
  std::map<std::string, uint64_t> signals;
};

// It takes back no change if a file that it cannot restore may have been moved or copied to another. Updates
// `history`. Throws, before it changes anything, if a fixed copy cannot replace its original.
HandoverResult HandOverFiles(FileOverlay& overlay, FileHistory& history, const Handover& handover);

}  // namespace metacomm
