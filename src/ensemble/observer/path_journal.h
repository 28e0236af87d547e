// The durable record of the paths that a run has written, created or removed (docs/internals/observer.md).
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <unordered_set>
#include <vector>

#include "ensemble/observer/fence_directory.h"

namespace metacomm {

// A journal is a directory of append-only files of 8-byte path keys. A site has one, and sites that share a
// file system have another one in its fence directory. No method throws. Paths are absolute, without links.
class PathJournal {
 public:
  // The site's journal is in `table_directory`, or nowhere if that is empty.
  PathJournal(std::string table_directory, uint64_t run_id)
      : table_directory_(std::move(table_directory)), run_id_(run_id), fence_directories_(run_id) {}

  // Call it before the change. With `is_shared`, other sites learn of it too.
  void AppendPath(const std::string& path, bool is_shared);
  // With `is_shared`, those of other sites count too.
  bool ContainsPath(const std::string& path, bool is_shared);
  // A path that a full file system has refused is known only to this object until then.
  void RepeatFailedAppends();

 private:
  std::vector<std::string> ListDirectories(const std::string& path, bool is_shared, bool creates);

  const std::string table_directory_;
  const uint64_t run_id_;
  FenceDirectoryCache fence_directories_;
  std::unordered_set<uint64_t> appended_keys_;
  std::set<std::pair<uint64_t, std::string>> failed_appends_;  // The key, and the journal's directory.
};

}  // namespace metacomm
