#include "table/member/staging/shared_inodes.h"

#include <algorithm>
#include <thread>

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Of all files of one attempt, if the others can be shared safely.
constexpr uint64_t kMaxCopiedSize = 256 << 20;
constexpr uint64_t kMinSharedSize = 1 << 20;

// gunzip and its relatives refuse a file that has other links.
bool IsCompressed(const fs::path& target) {
  constexpr std::array kExtensions = {".gz", ".tgz", ".Z", ".bz2", ".xz", ".lzma"};
  return std::ranges::count(kExtensions, target.extension().native()) > 0;
}

// Half of the space is left to the members' outputs.
uint64_t GetSpacePerProcessor(fs::path directory) {
  std::error_code error;
  while (directory.has_relative_path() && !fs::exists(directory, error)) directory = directory.parent_path();
  return fs::space(directory, error).available / 2 / std::max(std::thread::hardware_concurrency(), 1U);
}

}  // namespace

InodeSharing ChooseSharedInodes(std::vector<const InputFile*> files, const fs::path& scratch_root,
                                bool intercepts_writes) {
  const uint64_t space = GetSpacePerProcessor(scratch_root);
  const uint64_t max_size = intercepts_writes ? std::min(space, kMaxCopiedSize) : space;
  std::ranges::stable_sort(files, {}, &InputFile::size);
  InodeSharing sharing{.space_per_processor = space};
  uint64_t total_size = 0;
  for (const InputFile* file : files) {
    total_size += file->size;
    if (total_size > max_size && file->size >= kMinSharedSize && !file->is_inline() &&
        !IsCompressed(file->target)) {
      sharing.targets.insert(file->target);
      sharing.size += file->size;
    }
  }
  sharing.has_space = total_size <= space;
  return sharing;
}

}  // namespace metacomm
