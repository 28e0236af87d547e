// Which run a directory or a process belongs to (docs/internals/ownership.md).
#pragma once

#include <optional>
#include <string>

#include "base/serialization.h"

namespace metacomm {

// A run is the life of one result log. Runs that share a job directory share nothing else.
struct RunIdentity {
  // Random. 0 in a process that was started with only a job directory, and has met no process of a run yet.
  uint64_t id = 0;
  // Of the program and arguments of the latest launch; 0 if unknown. It lets a launcher tell another
  // experiment without disturbing it. The fingerprint in the log is the complete check.
  uint64_t command_digest = 0;
  bool operator==(const RunIdentity&) const = default;
  METACOMM_FIELDS(id, command_digest)

  bool ConflictsWith(const RunIdentity& other) const { return id != 0 && other.id != 0 && id != other.id; }
};

// The value of METACOMM_RUN. ParseRunIdentity throws kInvalidArgument.
std::string FormatRunIdentity(const RunIdentity& run);
RunIdentity ParseRunIdentity(const std::string& text);

// The run file of an output directory, or of the data directory of a gateway or replica.
struct RunFile {
  uint64_t job_id = 0;
  RunIdentity run;
  bool operator==(const RunFile&) const = default;
};

// Returns nullopt if the file is missing or damaged. Throws kInvalidArgument for an unknown version.
std::optional<RunFile> ReadRunFile(const std::string& directory);
// Durable. Has no effect if the file has these contents.
void WriteRunFile(const std::string& directory, const RunFile& file);

// Creates and returns the directory in which a gateway or replica keeps the data of `file.run`. That is
// `preferred_directory`, unless it has the data of another run.
std::string ClaimDataDirectory(const std::string& preferred_directory, const RunFile& file);

// Whether the run file of a pinned output directory has been removed, or replaced by that of another run.
bool HasLostOutputDirectory(const std::string& output_directory, uint64_t run_id);

// Pins `output_directory` and its subdirectories. Throws kFenced unless it belongs to the run `run_id`.
void PinOutputDirectory(const std::string& output_directory, uint64_t run_id);

}  // namespace metacomm
