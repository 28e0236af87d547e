// The files that a command names. They are taken for the inputs of units that are not observed, unless they
// change while a launch runs: the job may then have written them (docs/files.md).
#pragma once

#include <filesystem>
#include <set>

#include "base/serialization.h"
#include "ensemble/identity/fingerprint.h"

namespace metacomm {

// In a fingerprint, in place of the digest of a file that has changed during a launch.
constexpr const char* kModifiedFileValue = "modified";

struct ArgumentFile {
  std::string path, digest;
  int64_t modification_time = 0;
  METACOMM_FIELDS(path, digest, modification_time)

  // Since `digest` was computed. A removed file is not.
  bool IsModified() const;
};
using ArgumentFiles = std::map<std::string, ArgumentFile>;  // By the text that names the file.

struct CommandArguments {
  std::vector<std::string> arguments;
  std::filesystem::path working_directory;
  // The files at relative paths are compared in another way, so such a word can only be a command in PATH.
  bool are_staged = false;
};

// For a master that starts. Digests the files that have contents, other than the system's, and stores them in
// `output_directory`. `stored` is the previous master's fingerprint.
ArgumentFiles RecordArgumentFiles(const std::filesystem::path& output_directory,
                                  const CommandArguments& command, const Fingerprint& stored);
// For the end of the launch that began at `start_time`, since a program also writes after its ensemble.
void RecordModifiedArgumentFiles(const std::filesystem::path& output_directory,
                                 std::filesystem::file_time_type start_time);

// Also returns the parts of "--rain=FILE" and of a shell's command.
std::set<std::string> ListWords(const std::vector<std::string>& arguments);
std::string GetComponentName(const std::string& argument);

}  // namespace metacomm
