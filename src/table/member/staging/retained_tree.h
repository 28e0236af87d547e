// The staged files that stay in a worker's scratch directory between attempts (docs/internals/tables.md).
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/clock.h"
#include "base/system/file_descriptor.h"
#include "table/input/table_job.h"

namespace metacomm {

// A file is reused only if no process has it open, and it equals a new copy in its contents, modification
// time, mode, owner, link count, flags and extended attributes. Its change time stands for that comparison
// only if the file system's clock had passed it before the previous attempt began, and if the file system
// also sets it for a write through a mapping.
//
// Every `target` is relative to the scratch directory. Failures throw kSystem or filesystem_error.
class RetainedTree {
 public:
  // A test passes a `time_resolution` to emulate a file system with coarse times.
  explicit RetainedTree(Duration time_resolution = 1ns) : time_resolution_(time_resolution) {}
  RetainedTree(const RetainedTree&) = delete;
  RetainedTree& operator=(const RetainedTree&) = delete;
  ~RetainedTree() { ForgetEntries(); }

  // Returns false if other hosts can open the files at `path`, and then no other method may be called for
  // this attempt. All trees of this process together retain at most `max_size` bytes.
  bool BeginStaging(const std::string& path, uint64_t max_size);
  // Also creates the parents.
  void CreateDirectories(const std::string& target);
  // Returns whether `file` is at its target already, whose parent must have been created. `has_contents` is
  // called if the file must be compared.
  using ContentCheck = std::function<bool(const FileDescriptor& copy)>;
  bool ReuseFile(const InputFile& file, const ContentCheck& has_contents);
  // Removes what an earlier attempt has at `target`.
  void VacateTarget(const std::string& target);
  // `file` has just been staged. If it is a link to the cache, only a copy that
  // has replaced the link is reused.
  void RecordFile(const InputFile& file, bool is_link);
  // Removes the entries that this attempt does not have.
  void FinishStaging();

  bool is_in_use() const { return !path_.empty(); }
  // Call after the attempt. Removes all but the recorded entries. Returns false if that fails, or if the
  // attempt has changed the attributes of the scratch directory.
  bool RemoveOtherEntries();
  // Call when the scratch directory is cleared or removed.
  void ForgetEntries();

 private:
  // What a process can set, apart from contents and times.
  struct Attributes {
    uint64_t device = 0;
    uint32_t mode = 0, user_id = 0, group_id = 0, flags = 0;
    std::map<std::string, std::string> extended_attributes;
    bool operator==(const Attributes&) const = default;
  };
  struct Entry {
    std::string sha256;  // Empty for a directory.
    uint64_t size = 0;
    FileMetadata source_metadata;
    Attributes attributes;
    Duration modification_time{};
    // These two are of the latest state that was known to be intact. A link to the cache has none.
    uint64_t inode_number = 0;
    std::optional<Duration> change_time;
    bool is_sealed = false;  // Any later change has another change time.
    bool is_marked = true;   // The running pass over the entries keeps it.

    bool is_directory() const { return sha256.empty(); }
  };
  using Entries = std::map<std::string, Entry>;  // By target.

  static std::optional<Attributes> ReadAttributes(const FileDescriptor& file);
  FileDescriptor OpenEntry(const std::string& target, int flags) const;
  Duration RoundTime(const timespec& time) const;
  bool IsIntact(const std::string& target, Entry& entry, const ContentCheck& has_contents) const;
  // Takes a directory whose entries are below `prefix`.
  bool PruneDirectory(FileDescriptor directory, const std::string& prefix);
  void ClearMarks();
  Entries::iterator EraseEntry(Entries::iterator entry);
  void EraseUnmarkedEntries();

  const Duration time_resolution_;
  std::optional<bool> is_local_;
  bool dates_mapped_writes_ = false;
  uint64_t max_size_ = 0;
  std::string path_;
  FileDescriptor root_;  // Open while is_in_use.
  std::optional<Attributes> root_attributes_;
  Entries entries_;
};

// Whether `copy` has the same contents as the file at `path`. Throws kSystem.
bool HasSameContents(const FileDescriptor& copy, const std::string& path);
// Whether `copy` has `expected` at `offset`.
bool HasBytesAt(const FileDescriptor& copy, uint64_t offset, ByteView expected);

}  // namespace metacomm
