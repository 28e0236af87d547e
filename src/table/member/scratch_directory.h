// The directory in which one attempt of a member runs, and the input files in it.
#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "table/input/table_job.h"

namespace metacomm {

// Failures throw kSystem or std::filesystem::filesystem_error.
class ScratchDirectory {
 public:
  // Creates `path`, which must not exist. The destructor removes it unless `is_kept`.
  ScratchDirectory(std::filesystem::path path, bool is_kept);
  ScratchDirectory(const ScratchDirectory&) = delete;
  ScratchDirectory& operator=(const ScratchDirectory&) = delete;
  ~ScratchDirectory();

  const std::filesystem::path& path() const { return path_; }

  // Every `target` is relative to this directory. Its parent directories are created.
  void CreateParentDirectories(const std::string& target) const;
  void WriteFile(const std::string& target, std::string_view contents, bool is_executable) const;
  // A small file is copied. A large one is a link to a copy in `cache_directory`, which the workers of a host
  // share and which is rewritten if it is missing or modified. If `cache_directory` is empty, all are copied.
  void AddSharedInput(const InputFile& file, const std::filesystem::path& cache_directory);
  void AddSymbolicLink(const std::string& target, const std::filesystem::path& source);
  // Makes FindModifiedInput also report the creation or modification of this file in a linked directory.
  void WatchFile(const std::string& target);

  // Returns the target of a linked file that was modified since it was added. Other members also read it.
  std::optional<std::string> FindModifiedInput() const;
  bool IsFileSystemFull() const;

 private:
  struct LinkedFile {
    std::string target;
    struct stat status;  // All zero if the file did not exist.
  };

  std::filesystem::path path_;
  bool is_kept_;
  std::vector<LinkedFile> linked_files_, watched_files_;
};

// Also removes directories without write permission. Ignores failures.
void RemoveDirectoryTree(const std::filesystem::path& path);

}  // namespace metacomm
