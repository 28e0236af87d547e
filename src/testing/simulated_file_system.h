#pragma once

#include <map>
#include <random>

#include "base/files/file_system.h"

namespace metacomm {

// One disk in memory, with the faults that POSIX permits. Deterministic for a seed, and not thread-safe.
// Paths are compared as text. A killed process is simulated by destroying its files, which keeps the cache.
class SimulatedFileSystem : public FileSystem {
 public:
  explicit SimulatedFileSystem(uint64_t seed = 0);

  std::unique_ptr<File> OpenFile(const std::string& path, OpenMode mode) override;
  std::vector<std::string> ListDirectory(const std::string& path) override;
  void CreateDirectories(const std::string& path) override;
  void RemoveFile(const std::string& path) override;
  void RenameFile(const std::string& old_path, const std::string& new_path) override;
  void SyncDirectory(const std::string& path) override;

  // Each unsynced block, size change and directory entry independently survives or not; a block that was
  // appended may also be zeroed or hold garbage. With `lose_everything`, none survives. Close all files
  // first.
  void LosePower(bool lose_everything = false);
  // After `operation_count` more writes, syncs or directory changes, the next `failure_count` fail. A failed
  // write is partial. As on Linux, the blocks of a failed sync stay readable and are never written.
  // With an unlimited count, this is a crash in the middle of a blocking call.
  void ScheduleFailures(uint64_t operation_count, uint64_t failure_count = UINT64_MAX);
  // Writes fail once the files hold this many bytes.
  void SetCapacity(uint64_t capacity) { capacity_ = capacity; }
  // Cancels ScheduleFailures and SetCapacity.
  void ClearFailures();
  // Overwrites bytes of a file on the medium. The range is clipped to the file.
  void DamageFile(const std::string& path, uint64_t offset, ByteView bytes);
  // Replaces all files by independent copies of those of `source`, unsynced state included. A file-level
  // backup changes file identities; a block-level snapshot keeps them. Close all files first.
  void CopyFrom(const SimulatedFileSystem& source, bool keep_identities);

  uint64_t GetUsedSize() const;
  uint64_t read_size() const { return read_size_; }  // Bytes read so far.

 private:
  struct Inode;
  class OpenedFile;
  using Entries = std::map<std::string, std::shared_ptr<Inode>>;

  bool IsNextOperationFailing();
  void StartOperation(const std::string& description);
  void LoseUnsyncedData(Inode& inode, bool lose_everything);

  std::mt19937_64 random_;
  Entries entries_;
  Entries durable_entries_;
  uint64_t capacity_ = UINT64_MAX;
  uint64_t operations_until_failure_ = 0;
  uint64_t failure_count_ = 0;
  uint64_t read_size_ = 0;
};

}  // namespace metacomm
