// What the processes of one MPI rank have done to files (docs/internals/mpi-protocol.md). Each fact has the
// number of events that preceded it, so that a restart can tell what the log covers from what came after it.
#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "base/files/file_version.h"
#include "launcher/process/stream_filter.h"

namespace metacomm {

// As ReadFileVersion, but it does not follow a link.
FileVersion ReadEntryVersion(const std::string& path);

// A file that the rank has changed.
struct ChangedFile {
  // A write within the file's earlier size.
  struct Overwrite {
    uint64_t event_count = 0, offset = 0, checksum = 0;
    METACOMM_FIELDS(event_count, offset, checksum)
  };

  FileVersion version;     // After the rank's latest change.
  bool existed = false;    // Before its first change.
  bool is_shared = false;  // Something else has changed it since then, or the rank has left a gap in it.
  // Set while the file begins with what it held before the first change: the size of that.
  std::optional<uint64_t> base_size;
  std::optional<std::string> base_contents;  // The same bytes, if they were few.
  // Set if the rank alone has determined the contents, from the changes at this event count on.
  std::optional<uint64_t> exclusive_since;
  uint64_t change_event_count = 0;
  std::optional<uint64_t> replacement_event_count;  // Of the latest truncation to 0, rename or removal.
  std::optional<uint64_t> creation_event_count;
  bool is_creation_exclusive = false;  // No other process can have meant to create the same file.
  bool is_signal = false;              // The rank has created and closed it, and has not written it since.
  std::optional<uint64_t> extension_event_count;      // Of the latest write at its end without O_APPEND.
  std::map<uint64_t, uint64_t> first_change_indices;  // By event count, for the latest counts.
  std::deque<Overwrite> overwrites;                   // The latest.
  METACOMM_FIELDS(version, existed, is_shared, base_size, base_contents, exclusive_since, change_event_count,
                  replacement_event_count, creation_event_count, is_creation_exclusive, is_signal,
                  extension_event_count, first_change_indices, overwrites)
};

// A version of a file that the rank has opened for reading, and has not written itself.
struct InputVersion {
  uint64_t event_count = 0;
  FileVersion version;
  std::optional<std::string> contents;  // If they were few.
  METACOMM_FIELDS(event_count, version, contents)
};

// One system call's change of one path.
struct FileChange {
  enum class Kind : uint8_t {
    kCreate,  // An open for writing of a missing file.
    kWrite,
    kTruncate,  // To `offset`.
    kSetEntry,  // A removal, or either end of a rename, or a new link.
  };

  std::string path;
  Kind kind = Kind::kWrite;
  FileVersion previous_version;
  uint64_t offset = 0;
  uint64_t size = 0, checksum = 0;  // Of a write's bytes. The checksum is 0 if they are unknown.
  bool is_exclusive = false;        // With O_EXCL.
  bool is_append = false;
};

// Paths have no links.
struct FileHistory {
  struct Creation {
    uint64_t event_count = 0, index = 0;
    METACOMM_FIELDS(event_count, index)
  };

  // Precedes the system call.
  FileChange BeginChange(FileChange change);
  // Follows it, unless it has failed. A call whose thread has died in it counts if the file differs.
  void EndChange(const FileChange& change, uint64_t event_count);
  // Precedes an open for reading.
  void RecordInput(const std::string& path, uint64_t event_count);
  // At the end of a replay: the process will make the later calls again.
  void DiscardEventsFrom(uint64_t event_count);

  // Returns null if the rank has not changed the file.
  const ChangedFile* FindChangedFile(const std::string& path) const;

  uint64_t launch_id = 0;
  // It has all that the rank has done. Otherwise a process has run on another host, or without its tracer.
  bool is_complete = false;
  bool was_killed = false;  // The rank's latest process.
  std::map<std::string, ChangedFile> changed_files;
  std::map<std::string, std::vector<InputVersion>> inputs;
  // The event counts of the successful calls that fail for an existing path: O_EXCL, mkdir and links.
  std::map<std::string, std::multiset<uint64_t>> exclusive_creations;
  std::map<std::string, StreamHistory> streams;  // The key of standard output is empty.
  uint64_t kept_size = 0;                        // Of all contents.
  uint64_t change_count = 0;                     // Gives each change and each exclusive creation its index.
  std::map<std::string, Creation> creations;     // The latest of each path, exclusive or not.
  // The latest event counts at which the rank has locked a file, and at which it may have put its contents
  // elsewhere.
  std::map<std::string, uint64_t> lock_event_counts, source_event_counts;
  METACOMM_FIELDS(launch_id, is_complete, was_killed, changed_files, inputs, exclusive_creations, streams,
                  kept_size, change_count, creations, lock_event_counts, source_event_counts)

 private:
  std::optional<std::string> KeepContents(const std::string& path, const FileVersion& version);
};

}  // namespace metacomm
