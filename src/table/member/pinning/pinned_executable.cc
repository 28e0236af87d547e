#include "table/member/pinning/pinned_executable.h"

#include <utility>

namespace metacomm {

PinnedExecutable::PinnedExecutable(std::string path, const std::string& table_directory)
    : path_(std::move(path)), files_(table_directory, 0) {
  pin_.PinFile(path_);
}

bool PinnedExecutable::IsChanged() {
  const FileState original = ReadFileState(path_, true), copy = ReadFileState(pin_.GetCopyPath(path_), true);
  if (copy.type != FileState::Type::kRegular) return false;
  if (std::exchange(checked_stamp_, original.stamp) != original.stamp)
    is_changed_ = original.type != copy.type || files_.ComputeDigest(original) != files_.ComputeDigest(copy);
  return is_changed_;
}

void PinnedExecutable::BeginAttempt(const std::filesystem::path& mirror_directory, SpawnRequest& process) {
  uses_copy_ = IsChanged();
  if (uses_copy_) process.executable = MirrorExecutable(mirror_directory, path_, pin_.GetCopyPath(path_));
}

}  // namespace metacomm
