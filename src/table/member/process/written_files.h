// Which files the processes of members write outside their own directories (docs/table-members.md).
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/serialization.h"

namespace metacomm {

struct WritableDescriptor {
  int number = 0;
  std::filesystem::path path;
};
std::vector<WritableDescriptor> ListFilesOpenForWriting(pid_t pid);

// Tells the workers that see `directory` which members write a file. Failures are ignored.
struct WriterRegistry {
  std::string directory;
  uint32_t rank = 0;
  uint64_t unit_id = 0;
  METACOMM_FIELDS(directory, rank, unit_id)

  // Adds the member `unit_id` on the worker `rank`.
  void RecordWriter(const std::string& path) const;
  // Whether another unit has been recorded; with `is_concurrent`, only one of another worker counts.
  bool HasOtherWriter(const std::string& path, bool is_concurrent) const;
};

// Asks which code a command runs, and which files it overwrites.
struct Observation {
  std::set<std::string> private_prefixes;  // Of the paths in the member's own directories.
  WriterRegistry writers;
  METACOMM_FIELDS(private_prefixes, writers)

  bool IsPrivate(const std::string& path) const;
};

// Returns the files that the process overwrites below its working directory, unless they are private. Those
// that members may share are left out: standard error, hidden files, and files that are open for appending.
std::vector<std::string> ListOverwrittenFiles(pid_t pid, const Observation& observation);

// Returns one of `paths` that a member of another worker overwrites too, and that has new contents since
// `start_time`, on the clock of FileStamp.
std::optional<std::string> FindContendedFile(const std::set<std::string>& paths,
                                             const WriterRegistry& writers, Duration start_time);

}  // namespace metacomm
