// Keeps a worker's members on the installed code that the run started with (docs/table-members.md).
#pragma once

#include <filesystem>

#include "ensemble/identity/file_stamp.h"
#include "table/member/process/reaper_process.h"
#include "table/member/staging/file_cache.h"

namespace metacomm {

// Whether the file at `path` has the digest of `file`, or is missing if that has none. Throws kSystem.
bool HasPinnedContents(const InputFile& file, const std::string& path);

// An installed file is used where it is for as long as it is the pinned version. After that, members get its
// copy through their search path, and the new version is watched.
class InstalledCode {
 public:
  // `cache` has the copies, and must outlive this object.
  explicit InstalledCode(const FileCache* cache) : cache_(cache) {}

  // The file had its pinned contents at `stamp`.
  void AddFile(const InstalledFile& installed, const FileStamp& stamp);

  // Puts the copies of changed files below the new `mirror_directory`, and makes `process` select them.
  // Throws kSystem or filesystem_error.
  void BeginAttempt(const std::filesystem::path& mirror_directory, SpawnRequest& process);
  // Returns the path of a file that was written since BeginAttempt, or null. Call once per attempt.
  const std::string* FindWrittenPath() const;
  // Returns the path of a file that was not the pinned version at BeginAttempt, or null.
  const std::string* FindChangedPath() const;
  // Whether a process of this host has opened a changed file since BeginAttempt, or one selects a version.
  bool WasChangedFileUsed() const;

 private:
  struct Entry {
    InstalledFile installed;
    FileStamp stamp;  // When the contents were last compared.
    bool is_changed = false;
    int directory_watch = -1;  // In `creation_events_`, for a file that is pinned as missing.

    // What a member would find without the copy.
    std::string FindCurrentPath() const;
  };

  void BuildMirror(const std::filesystem::path& mirror_directory) const;
  void WatchFile(const std::filesystem::path& path);
  void WatchCreation(Entry& entry);
  // Empties `creation_events_`. Returns the path of an entry that was created on this host, or null.
  const std::string* ReadCreatedPath() const;

  const FileCache* cache_;
  std::vector<Entry> entries_;
  FileDescriptor open_events_;
  FileDescriptor creation_events_;
};

}  // namespace metacomm
