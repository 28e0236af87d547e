// Keeps a worker's members on the installed code that the run started with (docs/table-members.md).
#pragma once

#include "ensemble/identity/code_pin.h"
#include "ensemble/observer/host_files.h"
#include "table/member/process/reaper_process.h"

namespace metacomm {

// The observer copies installed code when a member first uses it. A file is used where it is for as long as
// it equals its copy. After that, members get the copy through their command and search paths.
class InstalledCode {
 public:
  // With an empty `pin_directory`, nothing is pinned. See HostFiles for `table_directory`.
  InstalledCode(const std::filesystem::path& pin_directory, const std::string& table_directory);

  void PinFile(const std::string& path);
  // Puts the copies of changed files below the new `mirror_directory`, and makes `process` select them.
  // Throws filesystem_error.
  void BeginAttempt(const std::filesystem::path& mirror_directory, SpawnRequest& process);

  struct Change {
    std::string path;
    bool is_used = false;       // The attempt has run another version than the copy.
    bool was_mirrored = false;  // BeginAttempt knew of the change.
  };
  // Takes the files that the attempt has used. Returns a change that affects it, if there is one.
  std::optional<Change> EndAttempt(const std::vector<ObservedFile>& files);

 private:
  struct Entry {
    uint64_t digest = 0;
    Duration pin_time{};
    bool is_in_search_path = false;  // PATH selects it.
    uint64_t stamp = 0;  // Of what a member would find without the copy, when that was last compared.
    bool is_changed = false;
  };

  // Returns null if the file has no copy, or a rejected one.
  Entry* AddEntry(const std::string& path);
  // Returns `entry` with the current stamp and is_changed.
  Entry CompareWithOriginal(const std::string& path, Entry entry);
  bool IsDisplacing(const std::string& path, const Entry& entry) const;
  void BuildMirror(const std::filesystem::path& mirror_directory) const;

  const CodePin pin_;
  HostFiles files_;
  std::map<std::string, Entry> entries_;  // By the path of the original.
};

}  // namespace metacomm
