// Keeps a worker's members on the installed code that the run started with (docs/table-members.md).
#pragma once

#include "table/member/process/reaper_process.h"
#include "table/member/staging/scratch_directory.h"

namespace metacomm {

// Differs after any change of a file.
struct FileStamp {
  uint64_t inode_number = 0;
  int64_t size = 0;  // -1 for a missing file.
  Duration change_time{};
  METACOMM_FIELDS(inode_number, size, change_time)

  bool operator==(const FileStamp&) const = default;
};
FileStamp ReadFileStamp(const std::string& path);
// Whether the source_path of `file` has its digest. Throws kSystem.
bool HasPinnedContents(const InputFile& file);

// An installed file is used where it is for as long as it is the pinned version. After that, members get its
// copy first in their search path, and the new version is watched.
class InstalledCode {
 public:
  InstalledCode() = default;
  // `files` must outlive this object. Each had its pinned contents at its stamp.
  InstalledCode(const std::vector<InstalledFile>& files, const std::vector<FileStamp>& stamps);

  // Adds the copies of changed files to `scratch`, and makes `process` select them. Throws kSystem.
  void BeginAttempt(ScratchDirectory& scratch, SpawnRequest& process);
  // Whether a file has changed since BeginAttempt.
  bool HasChangedDuringAttempt() const;
  // Returns the path of a file whose copy the attempt got, or null.
  const std::string* FindChangedPath() const;
  // Whether a process of this host has opened a changed file since BeginAttempt.
  bool WasChangedFileOpened() const;

 private:
  struct Entry {
    const InputFile* file = nullptr;
    FileStamp stamp{};  // When the contents were last compared.
    bool is_changed = false;
  };

  void WatchFile(const std::string& path);

  std::vector<Entry> entries_;
  FileDescriptor open_events_;
};

}  // namespace metacomm
