#include "table/member/pinning/pinned_executable.h"

#include <utility>

#include "table/member/staging/file_cache.h"

namespace metacomm {

PinnedExecutable::PinnedExecutable(std::string path, std::string sha256, const std::string& table_directory)
    : path_(std::move(path)), sha256_(std::move(sha256)), files_(table_directory, 0) {
  pin_.PinFile(path_);
}

bool PinnedExecutable::HasCopy() const { return IsRegularFile(pin_.GetCopyPath(path_)); }

bool PinnedExecutable::IsChanged() {
  const FileState original = ReadFileState(path_, true), copy = ReadFileState(pin_.GetCopyPath(path_), true);
  if (std::exchange(checked_stamp_, original.stamp) == original.stamp) return is_changed_;
  if (original.type != FileState::Type::kRegular) return is_changed_ = true;
  if (copy.type == FileState::Type::kRegular)
    return is_changed_ = files_.ComputeDigest(original) != files_.ComputeDigest(copy);
  // The digest is empty for a file that the user may only execute.
  return is_changed_ = !sha256_.empty() && InputFileDescriber().DescribeFile(path_, "").sha256 != sha256_;
}

void PinnedExecutable::BeginAttempt(const std::filesystem::path& mirror_directory, SpawnRequest& process) {
  uses_copy_ = IsChanged() && HasCopy();
  if (uses_copy_) process.executable = MirrorExecutable(mirror_directory, path_, pin_.GetCopyPath(path_));
}

}  // namespace metacomm
