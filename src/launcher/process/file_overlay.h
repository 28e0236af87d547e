// The private view that a replay has of the file system (docs/internals/mpi-protocol.md).
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace metacomm {

// The methods throw if a change cannot be kept private, or be applied.
class FileOverlay {
 public:
  struct Options {
    // Holds the private copies of the files on its file system. Other copies are in a directory of the same
    // name beside their original.
    std::filesystem::path private_directory;
    std::vector<std::filesystem::path> exempt_directories;
    // New files below the first are real, unless they are below the second.
    std::filesystem::path temporary_directory, working_directory;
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
  // What is applied at the end, besides the replaced files that are still open for writing.
  enum class Scope : uint8_t { kOpenFiles, kMissingFiles, kAllChanges };
  struct OpenFiles {
    std::set<std::string> written_paths;
    std::set<std::string> fixed_paths;  // Those of them that their process cannot open again.
  };

  explicit FileOverlay(Options options) : options_(std::move(options)) {}
  FileOverlay(const FileOverlay&) = delete;
  FileOverlay& operator=(const FileOverlay&) = delete;
  // Removes the private copies.
  ~FileOverlay();

  // Returns the path that the call must use instead of the absolute `path`, if any.
  std::optional<std::filesystem::path> RedirectPath(const std::filesystem::path& path, Access access);
  std::filesystem::path ResolveLinks(const std::filesystem::path& path, bool follows_last_link) const;
  // Whether `source` is a directory that the replay has created. Its rename needs no redirection.
  bool RenameOwnDirectory(const std::filesystem::path& source, const std::filesystem::path& target);
  // Whether writes to the file at `path` must be suppressed. The first of them are kept for kAllChanges.
  bool IsAppended(const std::filesystem::path& path) const { return appended_texts_.contains(path); }
  bool has_appended_file() const { return !appended_texts_.empty(); }
  void KeepAppendedText(const std::filesystem::path& path, std::string_view text);
  // Precedes a read or write of the open file at `path`.
  void RecordDescriptorUse(const std::filesystem::path& path, bool is_write);
  bool has_unused_copy() const { return !unused_copies_.empty(); }
  // Returns the other copies, by their originals, unless they derive from the contents of those.
  std::map<std::filesystem::path, std::filesystem::path> ApplyChanges(Scope scope,
                                                                      const OpenFiles& open_files);

 private:
  struct Copy {
    std::filesystem::path path;  // Nothing is there if the replay has removed the file.
    // Set while the copy has only been updated in place: the original's time of modification.
    std::optional<std::filesystem::file_time_type> original_time;
  };

  bool IsExempt(const std::filesystem::path& path) const;
  // Returns `original` or the path of its copy.
  std::filesystem::path SelectPath(const std::filesystem::path& original, Access access);
  Copy CreateCopy(const std::filesystem::path& path, Access access);

  const Options options_;
  std::map<std::filesystem::path, Copy> copies_;  // By the original's path, which has no links.
  std::map<std::filesystem::path, std::string> appended_texts_;
  // Of the copies that were made for an update: those that were neither read nor written, and those that were
  // written first, as Fortran does with a file that it replaces.
  std::set<std::filesystem::path> unused_copies_, rewritten_copies_;
  std::set<std::filesystem::path> private_directories_;
  std::set<std::filesystem::path>
      own_paths_;  // The replay has really created these, and all that is below them.
};

}  // namespace metacomm
