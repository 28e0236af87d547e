#include "table/member/pinning/member_builds.h"

#include <utility>

#include "ensemble/identity/fingerprint.h"

namespace metacomm {

namespace fs = std::filesystem;

size_t MemberBuilds::RecordWriter(const std::string& path, uint64_t unit_id) const {
  const fs::path writers = directory_ / ComputeDigest(AsBytes(path));
  fs::create_directories(writers / std::to_string(unit_id));
  return std::distance(fs::directory_iterator(writers), {});
}

std::optional<std::string> MemberBuilds::FindSharedFile(uint64_t unit_id) {
  for (auto& [path, known_stamp] : stamps_) {
    const FileStamp stamp = ReadFileStamp(path);
    // A later member may remove the files of an earlier one.
    if (std::exchange(known_stamp, stamp) != stamp && stamp.exists() && RecordWriter(path, unit_id) > 1)
      return path;
  }
  return std::nullopt;
}

}  // namespace metacomm
