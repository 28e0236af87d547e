#include "launcher/process/file_handover.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/system/file_descriptor.h"
#include "wire/rank_tracing.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

fs::file_type ReadEntryType(const fs::path& path) {
  std::error_code ignored;
  return fs::symlink_status(path, ignored).type();
}

bool HasEntry(const fs::path& path) { return ReadEntryType(path) != fs::file_type::not_found; }

// Makes the bytes of `target` from `offset` on, and its size, those of `source`. It writes no block that is
// equal.
void CopyContentsInPlace(const fs::path& source, const fs::path& target, off_t offset = 0) {
  const FileDescriptor input(open(source.c_str(), O_RDONLY | O_CLOEXEC));
  const FileDescriptor output(open(target.c_str(), O_RDWR | O_CLOEXEC));
  if (!input || !output) ThrowSystemError("cannot restore " + target.string());
  std::array<char, 4096> block{}, old_block{};
  for (ssize_t size = 0; (size = pread(input.get(), block.data(), block.size(), offset)) != 0;
       offset += size) {
    if (size > 0 && pread(output.get(), old_block.data(), size, offset) == size &&
        std::equal(block.begin(), block.begin() + size, old_block.begin()))
      continue;
    if (size < 0 || pwrite(output.get(), block.data(), size, offset) != size)
      ThrowSystemError("cannot restore " + target.string());
  }
  if (lseek(output.get(), 0, SEEK_END) != offset && ftruncate(output.get(), offset) != 0)
    ThrowSystemError("cannot restore " + target.string());
}

// The kernel grants this lease only if no other process has the file open. NFS grants none.
bool IsFileUnused(const fs::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  return file && fcntl(file.get(), F_SETLEASE, F_WRLCK) == 0;
}

// Other processes may have the original open, so it keeps its inode.
void ReplaceOriginal(const fs::path& copy, const fs::path& original) {
  if (ReadEntryType(copy) == fs::file_type::regular && ReadEntryType(original) == fs::file_type::regular &&
      access(original.c_str(), W_OK) == 0) {
    CopyContentsInPlace(copy, original);
  } else if (HasEntry(copy)) {
    fs::rename(copy, original);
  } else {
    std::error_code ignored;
    fs::remove(original, ignored);
  }
}

class FileHandover {
 public:
  FileHandover(FileOverlay& overlay, FileHistory& history, const Handover& handover)
      : overlay_(overlay), history_(history), handover_(handover), open_(handover.open_copies) {}

  std::set<fs::path> Run() {
    for (const auto& [original, copy] : overlay_.copies()) CheckFixedCopy(original, copy);
    for (const auto& [original, copy] : overlay_.copies()) {
      if (!MustReplaceInode(original, copy)) continue;
      fs::rename(copy.path, original);
      settled_paths_.insert(original);
    }
    for (auto& [path, file] : history_.changed_files) {
      if (file.change_event_count >= handover_.event_count && !settled_paths_.contains(path))
        UndoUnloggedChanges(path, file);
    }
    RemoveEmptiedDirectories();
    // A directory follows its entries.
    for (const auto& [original, copy] : std::views::reverse(overlay_.copies())) {
      if (!settled_paths_.contains(original)) CompleteOriginal(original, copy);
      if (open_.rank_paths.contains(copy.path) && HasEntry(copy.path) && HasEntry(original))
        fs::create_symlink(original, copy.path.native() + kOriginalLinkSuffix);
    }
    for (const fs::path& path : settled_paths_) {
      const auto entry = history_.changed_files.find(path);
      if (entry == history_.changed_files.end()) continue;
      entry->second.version = ReadEntryVersion(path);
      entry->second.overwrites.clear();
    }
    return std::move(settled_paths_);
  }

 private:
  using Copy = FileOverlay::Copy;

  // Whether something else has changed the file since the rank began it.
  bool IsShared(const fs::path& original) const {
    const ChangedFile* file = history_.FindChangedFile(original);
    return file != nullptr && (!file->exclusive_since || file->version != ReadEntryVersion(original));
  }

  // The tracer redirects each append of another process.
  bool IsFixed(const Copy& copy) const { return open_.fixed_paths.contains(copy.path) && !copy.is_appended; }

  bool MustReplaceInode(const fs::path& original, const Copy& copy) const {
    return IsFixed(copy) && copy.is_exact && !IsShared(original) && HasEntry(copy.path);
  }

  // A child may only have inherited a descriptor of the rank.
  void CheckFixedCopy(const fs::path& original, const Copy& copy) const {
    if (IsFixed(copy) && !MustReplaceInode(original, copy) && !open_.written_paths.contains(copy.path)) {
      throw Error(ErrorCode::kSystem,
                  "it has mapped " + original.string() + ", or a child has that open for an update");
    }
  }

  void UndoUnloggedChanges(const fs::path& path, ChangedFile& file) {
    if (!history_.is_complete || IsShared(path) || overlay_.IsExempt(path)) return;
    const Copy* copy = file.exclusive_since <= handover_.event_count ? overlay_.FindExactCopy(path) : nullptr;
    const bool is_new = copy != nullptr ? !HasEntry(copy->path)
                                        : file.creation_event_count >= handover_.event_count &&
                                              file.replacement_event_count < handover_.event_count;
    if (is_new && file.is_signal) {
      // Others may have seen it. From now on, it counts as a file from before the job.
      file = {.version = file.version, .existed = true, .base_size = 0, .exclusive_since = 0};
      return;
    }
    if (is_new) {
      // Another rank may have opened it, and not yet have written its part.
      if (HasEntry(path) && !file.is_creation_exclusive && !IsFileUnused(path)) return;
      if (fs::remove(path)) emptied_directories_.insert(path.parent_path());
    } else if (copy != nullptr && fs::is_directory(path.parent_path())) {
      ReplaceOriginal(copy->path, path);
    } else {
      return;
    }
    settled_paths_.insert(path);
  }

  // A directory that never had a file may be a lock or a signal, and stays.
  void RemoveEmptiedDirectories() {
    for (const auto& [path, event_counts] : std::views::reverse(history_.exclusive_creations)) {
      if (emptied_directories_.contains(path) && !event_counts.empty() &&
          *event_counts.rbegin() >= handover_.event_count && rmdir(path.c_str()) == 0)
        emptied_directories_.insert(fs::path(path).parent_path());
    }
  }

  // Gives the original what the dead processes have not written.
  void CompleteOriginal(const fs::path& original, const Copy& copy) {
    if (ReadEntryType(copy.path) == fs::file_type::directory) return;
    const bool is_recorded = history_.FindChangedFile(original) != nullptr;
    const bool is_changed = ReadEntryVersion(copy.path) != copy.initial_version;
    const bool is_written = open_.written_paths.contains(copy.path) || open_.fixed_paths.contains(copy.path);
    const bool is_missing = !HasEntry(original) && HasEntry(copy.path);
    if (!is_recorded && is_changed &&
        (handover_.event_count == 0 || (is_missing && (is_written || handover_.has_moved)))) {
      ReplaceOriginal(copy.path, original);
      settled_paths_.insert(original);
    }
    if (!is_written || !HasEntry(copy.path) || ReadEntryType(original) != fs::file_type::regular) return;
    // A buffer is flushed at another point if the lines have times in them, or if the file existed.
    const uint64_t size = fs::file_size(original), copy_size = fs::file_size(copy.path);
    if (history_.is_complete && is_recorded && copy.is_exact && !IsShared(original)) {
      CopyContentsInPlace(copy.path, original);
      settled_paths_.insert(original);
    } else if (size < copy_size && !copy.is_appended && (copy.is_exact || copy.is_extended == false)) {
      CopyContentsInPlace(copy.path, original, static_cast<off_t>(size));
    }
  }

  FileOverlay& overlay_;
  FileHistory& history_;
  const Handover& handover_;
  const OpenCopies& open_;
  std::set<fs::path> settled_paths_, emptied_directories_;
};

}  // namespace

std::set<fs::path> HandOverFiles(FileOverlay& overlay, FileHistory& history, const Handover& handover) {
  return FileHandover(overlay, history, handover).Run();
}

}  // namespace metacomm
