// The version of the command's files that a run started with, whatever happens to the originals afterwards.
#pragma once

#include "table/member/pinning/code_observer.h"
#include "table/member/pinning/installed_code.h"
#include "table/member/staging/named_files.h"

namespace metacomm {

// Digests the named and the installed files of a site's command. Throws kSystem and
// kInvalidArgument.
CommandFiles DescribeCommandFiles(const MemberDefinition& definition, const std::string& site_name,
                                  const std::filesystem::path& working_directory);

// Returns the SHA-256 of each file, by a name such as "executable", "file TARGET" or "library NAME".
std::map<std::string, std::string> ListDigests(const CommandFiles& files);

// The files of one run, revision and site on this host. The first worker decides them.
class PinnedFiles {
 public:
  // `key` names the run's revision. Without a `cache`, the files are those of today.
  PinnedFiles(const MemberDefinition& definition, std::string site_name,
              std::filesystem::path working_directory, const FileCache* cache, uint64_t key);

  // Pins the files unless that is done. Throws kSystem; files() is valid if only storing them failed.
  void PinFiles();
  // Adds the code that is not pinned yet, unless it lies in `private_directories`. Returns whether any of it
  // was modified since the start, so that the observed attempt may have used another version. Throws kSystem.
  bool PinObservedCode(ObservedCode observed, const std::vector<std::string>& private_directories);
  // Whether the file at `path`, which is not pinned, was written after the others were.
  bool IsModified(const std::string& path) const;
  const CommandFiles& files() const { return files_; }
  InstalledCode& installed_code() { return installed_code_; }

 private:
  void DescribeStagedFiles();
  std::vector<InstalledFile> FindCode(const ObservedCode& observed) const;
  FileStamp StoreInstalledFile(const InputFile& file) const;

  const MemberDefinition& definition_;
  const std::string site_name_;
  const std::filesystem::path working_directory_;
  const FileCache* cache_;
  const uint64_t key_;
  CommandFiles files_;
  InstalledCode installed_code_;
  bool is_pinned_ = false;
  time_t pin_time_ = 0;
};

}  // namespace metacomm
