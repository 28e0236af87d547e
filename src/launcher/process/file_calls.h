// Decodes what a tracee's system call does to files.
#pragma once

#include "ensemble/observer/system_calls.h"
#include "launcher/process/file_overlay.h"

namespace metacomm {

struct PathCall {
  const FilteredCall* call = nullptr;
  std::vector<std::string> paths;  // Absolute, or else empty.
  std::vector<FileOverlay::Access> accesses;
  std::optional<int> open_flags;

  // Whether it fails if its last path exists.
  bool IsExclusiveCreation() const;
  bool IsOpenForReading() const;
  bool IsOpenForWriting() const;
};
// For a native call that has not begun. Returns nullopt unless it has a path.
std::optional<PathCall> DecodePathCall(pid_t thread_id, const SystemCallStop& stop);

// A change of an open regular file, or a write to a pipe.
struct WriteCall {
  std::string descriptor_path;  // In /proc.
  std::string path;             // Of a regular file. Empty for a pipe.
  FileVersion version;
  bool is_truncation = false;  // To `offset`.
  bool is_append = false;
  uint64_t offset = 0, size = 0;
  bool has_text = false;  // The bytes are in the tracee's memory.
};
std::optional<WriteCall> DecodeWriteCall(pid_t thread_id, const SystemCallStop& stop);
// For a WriteCall that has_text.
std::string ReadWrittenText(pid_t thread_id, const SystemCallStop& stop);

// Returns the path of the file that the call reads or maps, or else an empty one.
std::filesystem::path FindReadFile(pid_t thread_id, const SystemCallStop& stop);

// Where a call of the stat family will store the inode number.
struct StatusCall {
  std::optional<int> descriptor;  // Otherwise the call has a path.
  uint64_t inode_address = 0;
};
std::optional<StatusCall> DecodeStatusCall(pid_t thread_id, const SystemCallStop& stop);

// Removes as many entries from the end of `entries` as fit into `capacity`, and returns them as getdents64
// does.
std::string TakeDirectoryEntries(std::vector<std::pair<std::string, std::filesystem::path>>& entries,
                                 uint64_t capacity);

}  // namespace metacomm
