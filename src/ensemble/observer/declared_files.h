// The `unobserved` setting of a site stands for what the observer cannot see (docs/files.md).
#pragma once

#include "ensemble/observer/file_rules.h"

namespace metacomm {

// Ends the path of the input that stands for the names of the files below a declared directory.
constexpr const char* kDeclaredDirectorySuffix = "/.";

// The message that ends a run whose `site` lacks the setting. `reason` follows "because".
std::string DescribeMissingDeclaration(const std::string& site, const std::string& reason);

// Compares the declared inputs before and after each attempt. It has no I/O of its own.
class DeclaredInputs {
 public:
  // `paths` are absolute, and name files or directories. Nothing below `exempt_directories` counts; each of
  // those ends with a slash. Reads the versions with which the process begins.
  DeclaredInputs(FileEnvironment& files, std::vector<std::string> paths,
                 std::vector<std::string> exempt_directories);

  // For a process that reads them outside its attempts. Returns the versions that no earlier call has.
  std::vector<ObservedFile> TakeNewVersions();

  void BeginAttempt() { ReadVersions(); }
  void AddToSnapshot(AttemptSnapshot& snapshot) const;
  // Adds the inputs. The attempt is discarded if one has changed, even back again, or is missing.
  void EndAttempt(AttemptReport& report) const;

 private:
  using States = std::map<std::string, FileState>;  // By the path as it was declared, with its links.

  States ReadStates() const;
  void ReadVersions();
  // Returns a path that has changed since ReadVersions, or an empty string.
  std::string FindChangedPath() const;

  FileEnvironment& files_;
  const std::vector<std::string> paths_, exempt_directories_;
  std::map<std::string, ObservedFile> versions_;
  std::vector<ObservedFile> initial_versions_;
  std::map<std::string, uint64_t> taken_digests_;
};

}  // namespace metacomm
