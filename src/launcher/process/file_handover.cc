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

  HandoverResult Run() {
    for (const auto& [original, copy] : overlay_.copies()) CheckFixedCopy(original, copy);
    for (const auto& [original, copy] : overlay_.copies()) {
      if (!MustReplaceInode(original, copy)) continue;
      fs::rename(copy.path, original);
      settled_paths_.insert(original);
    }
    if (CanUndoUnloggedChanges()) {
      for (auto& [path, file] : history_.changed_files) {
        if (IsUnlogged(path, file) && !IsShared(path)) UndoUnloggedChanges(path, file);
      }
      RemoveEmptiedDirectories();
    }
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
    return {std::move(settled_paths_), std::move(undone_changes_), std::move(signals_)};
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

  bool IsUnlogged(const fs::path& path, const ChangedFile& file) const {
    return file.change_event_count >= handover_.event_count && !file.first_change_indices.empty() &&
           !settled_paths_.contains(path) && !overlay_.IsExempt(path);
  }

  // Returns the file at the last event. Its path is empty if it was missing.
  std::optional<fs::path> FindLoggedContents(const fs::path& path, const ChangedFile& file) {
    const Copy* copy = file.exclusive_since <= handover_.event_count ? overlay_.FindExactCopy(path) : nullptr;
    if (copy != nullptr && !HasEntry(copy->path)) return fs::path();
    if (copy != nullptr)
      return fs::is_directory(path.parent_path()) ? std::optional(copy->path) : std::nullopt;
    const bool is_new = file.creation_event_count >= handover_.event_count &&
                        file.replacement_event_count < handover_.event_count;
    return is_new ? std::optional(fs::path()) : std::nullopt;
  }

  // A file that cannot be restored is written again. But its contents may now be only in a file that would be
  // taken back, and a transaction under a lock needs its journal.
  bool CanUndoUnloggedChanges() {
    return history_.is_complete && std::ranges::all_of(history_.changed_files, [&](const auto& entry) {
             const std::string& path = entry.first;
             const ChangedFile& file = entry.second;
             const auto is_unlogged = [&](const std::map<std::string, uint64_t>& event_counts) {
               return event_counts.contains(path) && event_counts.at(path) >= handover_.event_count;
             };
             if (!IsUnlogged(path, file) || (!IsShared(path) && FindLoggedContents(path, file))) return true;
             const bool is_replaced = file.replacement_event_count >= handover_.event_count;
             return !((is_replaced && is_unlogged(history_.source_event_counts)) ||
                      (!file.overwrites.empty() && is_unlogged(history_.lock_event_counts)));
           });
  }

  void UndoUnloggedChanges(const fs::path& path, ChangedFile& file) {
    const std::optional<fs::path> logged_contents = FindLoggedContents(path, file);
    if (!logged_contents) return;
    const fs::path& contents = *logged_contents;
    if (contents.empty() && file.is_signal) {
      signals_[path] = history_.creations[path].index;
      // From now on, it counts as a file from before the job.
      file = {.version = file.version, .existed = true, .base_size = 0, .exclusive_since = 0};
      return;
    }
    if (contents.empty()) {
      // Another rank may have opened it, and not yet have written its part.
      if (HasEntry(path) && !file.is_creation_exclusive && !IsFileUnused(path)) return;
      if (!fs::remove(path)) return static_cast<void>(settled_paths_.insert(path));
      for (fs::path parent = path.parent_path(); IsUnloggedCreation(parent); parent = parent.parent_path())
        emptied_directories_.insert(parent);
    } else {
      ReplaceOriginal(contents, path);
    }
    const auto change = file.first_change_indices.lower_bound(handover_.event_count);
    undone_changes_[path] = change != file.first_change_indices.end() ? change->second : 0;
    settled_paths_.insert(path);
  }

  bool IsUnloggedCreation(const std::string& path) const {
    const auto entry = history_.creations.find(path);
    return entry != history_.creations.end() && entry->second.event_count >= handover_.event_count;
  }

  // A new directory that has lost a file goes, with the signals in it.
  void RemoveEmptiedDirectories() {
    for (const auto& [path, creation] : history_.creations) {
      if (IsUnloggedCreation(path) && !history_.changed_files.contains(path) && HasEntry(path))
        signals_[path] = creation.index;
    }
    for (const auto& [path, index] : std::views::reverse(signals_)) {
      std::error_code ignored;
      for (fs::path parent = path; parent.has_relative_path(); parent = parent.parent_path()) {
        if (emptied_directories_.contains(parent)) fs::remove(path, ignored);
      }
    }
    std::erase_if(signals_, [](const auto& entry) { return !HasEntry(entry.first); });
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
    if (history_.is_complete && is_recorded && copy.is_exact && !IsShared(original) &&
        !IsUnlogged(original, *history_.FindChangedFile(original))) {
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
  std::map<std::string, uint64_t> undone_changes_, signals_;
};

}  // namespace

HandoverResult HandOverFiles(FileOverlay& overlay, FileHistory& history, const Handover& handover) {
  return FileHandover(overlay, history, handover).Run();
}

}  // namespace metacomm
