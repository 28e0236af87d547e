// The private view that a replay has of the file system (docs/internals/mpi-protocol.md). The rank's own
// files begin as they were before its first process changed them, and its inputs are as that process has read
// them.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "launcher/process/file_history.h"

namespace metacomm {

// The methods throw if a change cannot be kept private, or an input cannot be restored.
class FileOverlay {
 public:
  using Path = std::filesystem::path;
  struct Options {
    // Holds the private copies of the files on its file system. Other copies are in a directory of the same
    // name beside their original, if that can be created.
    Path private_directory;
    std::vector<Path> exempt_directories;
    // New files below the first are real, unless they are below the second.
    Path temporary_directory, working_directory;
  };
  // What a system call does to a path. Those up to kChangeStatus follow a link at its end.
  enum class Access : uint8_t {
    kRead,
    kAppend,
    kUpdate,    // Opens it for writing, and keeps the contents.
    kTruncate,  // To any size.
    kReplace,   // Opens it for writing, and discards the contents.
    kChangeStatus,
    kReadLink,
    kRenameSource,
    kSetEntry,  // Removes it, or creates or replaces it by a link or a rename.
    kCreateDirectory,
  };
  struct Copy {
    Path path;  // Nothing is there if the replay has removed the file.
    // It has what this rank alone would have made of the file. Otherwise it began as a copy of today's file.
    bool is_exact = false;
    bool is_appended = false;         // It was opened with O_APPEND.
    std::optional<bool> is_extended;  // Whether the first write began at its end.
    uint64_t rewritten_size = 0;      // Of its start, which the replay has written without a gap.
    FileVersion initial_version;
  };

  // `history` is that of the dead processes.
  FileOverlay(Options options, const FileHistory& history);
  FileOverlay(const FileOverlay&) = delete;
  FileOverlay& operator=(const FileOverlay&) = delete;
  // Removes the private copies.
  ~FileOverlay();

  // Returns the path that the call must use instead of the absolute `path`, if any.
  std::optional<Path> RedirectPath(const Path& path, Access access);
  // Precede RedirectPath, for an open for reading, and for a call that fails if `path` exists. The latter
  // returns a path to use instead, if the call must succeed although the real file stays.
  void RestoreInput(const Path& path, uint64_t event_count, bool is_read_only);
  std::optional<Path> PrepareExclusiveCreation(const Path& path, Access access, uint64_t event_count);
  // Follows RedirectPath for both paths of a rename.
  void RecordRename(const Path& source, const Path& target);
  // Whether `source` is a directory that the replay has created. Its rename needs no redirection.
  bool RenameOwnDirectory(const Path& source, const Path& target);
  // These precede a call for the descriptor of a copy, or of any file for RecordRead.
  void RecordWrite(const Path& copy_path, uint64_t offset, uint64_t size);
  void RecordTruncation(const Path& copy_path, uint64_t size);
  void RecordRead(const Path& path) const;
  bool has_lost_input() const { return !lost_inputs_.empty(); }

  Path ResolveLinks(const Path& path, bool follows_last_link) const;
  // Whether the replay changes the real file.
  bool IsExempt(const Path& path) const;
  // Returns the names in the view of a directory, with their paths, unless they are those of the real one.
  std::optional<std::vector<std::pair<std::string, Path>>> ListDirectory(const Path& directory) const;
  // Returns null unless `copy_path` is that of a copy.
  const Path* FindOriginal(const Path& copy_path) const;
  // Returns the exact copy of a file that only this rank has changed, and makes it if the replay has not used
  // it.
  const Copy* FindExactCopy(const Path& original);
  const std::map<Path, Copy>& copies() const {
    return copies_;
  }  // By the original's path, which has no links.

 private:
  // Whether the view has the file as it was before the rank's first change.
  bool HasKnownBase(const Path& original) const;
  // Returns `original` or the path of its copy.
  Path SelectPath(const Path& original, Access access);
  // The path of the new copy has no file yet.
  Copy& AddCopy(const Path& original);
  void CreateCopy(const Path& original, Access access);

  const Options options_;
  const FileHistory& history_;
  std::map<Path, Copy> copies_;
  std::map<Path, Path> originals_;                                      // By the path of the copy.
  std::map<std::string, std::multiset<uint64_t>> exclusive_creations_;  // Those that are yet to be repeated.
  std::map<Path, size_t> restored_input_counts_;
  std::set<Path> lost_inputs_;  // The versions that the dead process has opened are gone.
  std::set<Path> private_directories_;
  std::set<Path> own_paths_;  // The replay has really created these, and all that is below them.
};

}  // namespace metacomm
