// Programs that members themselves write outside their scratch directories (docs/table-members.md).
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "table/member/pinning/installed_code.h"

namespace metacomm {

// Such a file is not pinned, and only one member may write it. Failures throw filesystem_error.
class MemberBuilds {
 public:
  // All workers that see `directory` note there which units have written a file.
  explicit MemberBuilds(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Notes that the file was written during an attempt of `unit_id`, and returns how many units that holds
  // for.
  size_t RecordWriter(const std::string& path, uint64_t unit_id) const;
  // The file had `stamp` before the current attempt.
  void AddFile(const std::string& path, const FileStamp& stamp) { stamps_[path] = stamp; }
  bool HasFile(const std::string& path) const { return stamps_.contains(path); }
  // Call after each attempt. Returns a file that both this attempt and another unit's have written.
  std::optional<std::string> FindSharedFile(uint64_t unit_id);

 private:
  const std::filesystem::path directory_;
  std::map<std::string, FileStamp> stamps_;
};

}  // namespace metacomm
