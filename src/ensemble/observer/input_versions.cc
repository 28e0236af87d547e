#include "ensemble/observer/input_versions.h"

#include <fstream>

namespace metacomm {
namespace {

constexpr size_t kMaxEntryCount = 50'000;
constexpr uint64_t kTailSize = 4 << 10;

// Of the bytes before the offset `size`.
uint64_t ComputeTailChecksum(const std::string& path, uint64_t size) {
  std::string tail(std::min(size, kTailSize), '\0');
  std::ifstream file(path);
  file.seekg(static_cast<std::streamoff>(size - tail.size()));
  file.read(tail.data(), std::ssize(tail));
  return ComputeChecksum(AsBytes(tail));
}

}  // namespace

ObservedFile InputVersions::DescribeFile(const std::string& path, const FileState& state,
                                         Duration start_time) {
  if (entries_.size() > kMaxEntryCount) entries_.clear();
  const auto [position, is_new] = entries_.try_emplace(path);
  Entry& entry = position->second;
  if (!entry.is_output && entry.state.stamp != state.stamp) {
    entry.is_output = is_new
                          ? state.change_time + kMaxClockLag >= start_time
                          : state.inode_number == entry.state.inode_number && state.size > entry.state.size &&
                                ComputeTailChecksum(path, entry.state.size) == entry.tail_checksum;
    if (!entry.is_output) entry = {state, files_.ComputeDigest(state), ComputeTailChecksum(path, state.size)};
  }
  if (entry.is_output) return {ObservedFile::Kind::kOutput, path};
  return {ObservedFile::Kind::kData, path, entry.digest, state.stamp};
}

}  // namespace metacomm
