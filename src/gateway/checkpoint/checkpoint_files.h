#pragma once

#include "base/files/file_system.h"
#include "gateway/checkpoint/checkpoint_index.h"

namespace metacomm {

// The directory of a gateway's checkpoints. A file has a header in its first kContentOffset bytes, and then
// the contents. It is never modified after CommitFile. Calls block, and failures throw.
class CheckpointFiles {
 public:
  static constexpr uint64_t kContentOffset = 128;

  CheckpointFiles(FileSystem& file_system, std::string directory, uint64_t run_id)
      : file_system_(file_system), directory_(std::move(directory)), run_id_(run_id) {}

  // Adds the committed files of this run to `index`, and removes all others.
  void RecoverFiles(CheckpointIndex& index, TimePoint now);
  // Sets `file_id`. The header is written last, by CommitFile.
  std::unique_ptr<File> CreateFile(uint64_t& file_id);
  void CommitFile(File& file, const CheckpointHeader& header) const;
  // Returns null if the file does not exist.
  std::unique_ptr<File> OpenFile(uint64_t file_id);
  // Logs a failure.
  void RemoveFile(uint64_t file_id);
  // Of the file system; UINT64_MAX if it is unknown.
  uint64_t GetAvailableSize() const;

 private:
  std::string GetPath(uint64_t file_id) const { return directory_ + '/' + std::to_string(file_id); }
  std::optional<CheckpointHeader> ReadHeader(uint64_t file_id);

  FileSystem& file_system_;
  const std::string directory_;
  const uint64_t run_id_;
  uint64_t next_file_id_ = 1;
  bool has_directory_ = false;
};

}  // namespace metacomm
