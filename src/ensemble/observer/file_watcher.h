// What inotify(7) shows of the files of units that are not observed. It names no process, and has only the
// operations of this host.
#pragma once

#include <map>
#include <set>
#include <string>

#include "base/system/file_descriptor.h"

namespace metacomm {

// No method throws. All paths are absolute, and have no symbolic links.
class FileWatcher {
 public:
  struct FileUse {
    bool was_read = false;  // Or closed without a write, since a read of a mapping causes no event.
    bool has_open_write = false;
    int write_count = 0;  // How often it was closed after being opened for writing.
    bool was_read_after_two_writes = false;
  };
  using Events = std::map<std::string, FileUse>;  // By path.

  // Does nothing once this object, or the user, has too many watches.
  void WatchDirectory(const std::string& path);
  // Returns those since the previous call.
  Events TakeEvents();
  // Whether the latest TakeEvents would have shown any use of the file.
  bool HasAllEventsOf(const std::string& path) const;

 private:
  FileDescriptor descriptor_;
  std::map<int, std::string> directories_;  // By watch descriptor.
  // Each TakeEvents moves the watched directories from one of these to the next.
  std::set<std::string> new_directories_, partial_directories_, complete_directories_;
  std::map<std::string, uint64_t> inode_numbers_;  // Of the directories, which may be renamed.
  bool has_lost_events_ = false;
};

}  // namespace metacomm
