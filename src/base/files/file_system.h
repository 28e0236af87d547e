// File access behind an interface, so that tests can lose unsynced writes (testing/simulated_file_system.h).
// Unless stated otherwise, a failure throws kSystem with the path in the message.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace metacomm {

// A random-access sequence of bytes.
class Storage {
 public:
  virtual ~Storage() = default;

  // Returns the number of bytes read, which is below buffer.size() only at the end.
  virtual size_t Read(uint64_t offset, std::span<uint8_t> buffer) = 0;
  // Writes the concatenation of `parts`. After a failure, any prefix may have been written.
  virtual void WriteParts(uint64_t offset, std::span<const ByteView> parts) = 0;
  void Write(uint64_t offset, ByteView bytes) { WriteParts(offset, {&bytes, 1}); }
  // Makes contents and size durable. After a failure, the writes since the last success may never become
  // durable, even if they can be read back and a later Sync succeeds.
  virtual void Sync() = 0;
  virtual void Truncate(uint64_t size) = 0;
  virtual uint64_t GetSize() = 0;

  // A hint to start reading a range into the page cache.
  virtual void StartPrefetch(uint64_t /*offset*/, uint64_t /*size*/) {}
};

class File : public Storage {
 public:
  // Takes an exclusive lock until this object is destroyed. Returns false if another File holds it. A cluster
  // file system may keep locks per host, or have none and so always grant them; see ProcessLock.
  virtual bool TryLock() = 0;
  // Whether the file has several hard links.
  virtual bool HasOtherLinks() { return false; }
  // A hint to start the writes of a later Sync, so that the syncs of several files share their waits.
  virtual void StartWriteback() {}
  // Changes whenever the file is written or replaced. Empty if that is unknown.
  virtual std::string GetChangeStamp() { return {}; }
};

enum class OpenMode {
  kRead,
  kWrite,         // Also readable. Creates the file if it does not exist, and keeps its contents otherwise.
  kWritePrivate,  // As kWrite; a new file is accessible only to its owner.
  kWriteDirect,   // As kWrite; large writes bypass the page cache where the file system allows it.
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // With kRead, returns null if the file does not exist. The other modes first replace a file that has
  // several hard links with a copy, so that writes do not change a backup that was made with `cp -al`.
  virtual std::unique_ptr<File> OpenFile(const std::string& path, OpenMode mode) = 0;
  // Returns the entry names in ascending order, or none if the directory does not exist.
  virtual std::vector<std::string> ListDirectory(const std::string& path) = 0;
  // Creates the directory and its missing parents, durably.
  virtual void CreateDirectories(const std::string& path) = 0;
  // Has no effect if the file does not exist.
  virtual void RemoveFile(const std::string& path) = 0;
  virtual void RenameFile(const std::string& old_path, const std::string& new_path) = 0;
  // Makes the creations, removals and renames in a directory durable.
  virtual void SyncDirectory(const std::string& path) = 0;
};

// Thread-safe. Paths below a pinned directory (pinned_directory.h) are relative to its descriptor.
FileSystem& GetPosixFileSystem();

// Returns the contents of a regular file, or nullopt if it does not exist.
std::optional<std::string> ReadFileIfExists(const std::string& path,
                                            FileSystem& file_system = GetPosixFileSystem());
// Throws kNotFound if the file does not exist.
std::string ReadFile(const std::string& path, FileSystem& file_system = GetPosixFileSystem());

struct ReplaceOptions {
  bool is_durable = true;   // If false, nothing is synced; for files that are rewritten often.
  bool is_private = false;  // Mode 0600.
};

// Creates or replaces a file atomically: a reader sees the old or the new contents. Of concurrent writers,
// the last one wins.
void ReplaceFile(const std::string& path, std::string_view contents, ReplaceOptions options = {},
                 FileSystem& file_system = GetPosixFileSystem());

// Returns a sibling of `path` that no other thread, process or host uses.
std::string MakeTemporaryPath(const std::string& path);
// Whether a file name is from MakeTemporaryPath. A process that is killed may leave such a file behind.
bool IsTemporaryPath(const std::string& path);

// Returns false, and logs the error, if `operation` throws an Error.
bool TryStorageOperation(const std::function<void()>& operation);

// Returns the directory part of `path`, or "." if it has none.
std::string GetParentDirectory(const std::string& path);

}  // namespace metacomm
