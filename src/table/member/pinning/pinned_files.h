// The version of the command's files that a run started with, whatever happens to the originals afterwards.
#pragma once

#include "table/member/staging/file_cache.h"
#include "table/member/staging/named_files.h"

namespace metacomm {

// Digests the named files and the executable of a site's command. Throws kSystem and
// kInvalidArgument.
CommandFiles DescribeCommandFiles(const MemberDefinition& definition, const std::string& site_name,
                                  const std::filesystem::path& working_directory);

// Returns the SHA-256 of the executable and of the scripts that are words of `command`, by "executable" or
// "file TARGET". The other files count only if a member reads them.
std::map<std::string, std::string> ListCodeDigests(const CommandFiles& files,
                                                   const std::vector<std::string>& command);

// The files of one run, revision and site on this host. The first worker decides them.
class PinnedFiles {
 public:
  // `key` names the run's revision. Without a `cache`, the files are those of today.
  PinnedFiles(const MemberDefinition& definition, std::string site_name,
              std::filesystem::path working_directory, const FileCache* cache, uint64_t key);

  // Pins the files unless that is done. Throws kSystem; files() is valid if only storing them failed.
  void PinFiles();
  // Whether the file at `path`, which is not pinned, was written after the others were.
  bool IsModified(const std::string& path) const;
  const CommandFiles& files() const { return files_; }

 private:
  void DescribeStagedFiles();
  std::string GetRecordPath() const;

  const MemberDefinition& definition_;
  const std::string site_name_;
  const std::filesystem::path working_directory_;
  const FileCache* cache_;
  const uint64_t key_;
  CommandFiles files_;
  bool is_pinned_ = false;
  time_t pin_time_ = 0;
};

}  // namespace metacomm
