// The files that a program's arguments name. Nothing shows which of them the program reads and which it
// writes, but a change while no launch runs is not the program's (docs/revisions.md). So each launch records
// them, and the master compares those that no launch has seen change.
#pragma once

#include <filesystem>
#include <set>

#include "base/serialization.h"
#include "ensemble/identity/fingerprint.h"

namespace metacomm {

// Before the first process of a launch starts.
void RecordArgumentFiles(const std::filesystem::path& output_directory,
                         const std::vector<std::string>& command,
                         const std::filesystem::path& working_directory);

// Call periodically during a launch, and with `has_ended` after its last process has ended. Excludes the
// files that have changed, unless they are inputs, from the comparisons of all later launches. Returns a
// warning for each of them that had contents before the launch. Does not throw.
std::vector<std::string> ExcludeChangedArgumentFiles(const std::filesystem::path& output_directory,
                                                     bool has_ended);

std::set<std::string> ListExcludedArgumentFiles(const std::filesystem::path& output_directory);

// A file that the masters of this launch treat as an input; see ArgumentInputWatch.
struct ArgumentInput {
  std::string path;  // Absolute.
  uint64_t size = 0;
  std::string digest;  // From DescribeArgumentFile.
  METACOMM_FIELDS(path, size, digest)
};
using ArgumentInputs = std::map<std::string, ArgumentInput>;  // By the argument's text.
ArgumentInputs ReadArgumentInputs(const std::filesystem::path& output_directory);
// Does nothing in a directory without a launch's record, such as a replica's. Throws kSystem.
void WriteArgumentInputs(const std::filesystem::path& output_directory, const ArgumentInputs& inputs);

// Returns a digest, or for a large file its size and time. It is empty unless that is a file with contents.
std::string DescribeArgumentFile(const std::filesystem::path& path);
// Whether the file is longer than it was, and may still start with its former contents, as a trace does.
bool HasOnlyGrown(const ArgumentInput& input);
// Such a file is code, which a running job keeps.
bool IsElfFile(const std::filesystem::path& path);

// Returns a component for each compared file, as it was when the launch began.
Fingerprint ReadArgumentFileDigests(const std::filesystem::path& output_directory);

}  // namespace metacomm
