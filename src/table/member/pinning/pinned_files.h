// The version of the command's files that a run started with, whatever happens to the originals afterwards.
#pragma once

#include "ensemble/identity/fingerprint.h"
#include "table/member/staging/file_cache.h"
#include "table/member/staging/named_files.h"

namespace metacomm {

// Digests the named files and the executable of a site's command. Throws kSystem and
// kInvalidArgument.
CommandFiles DescribeCommandFiles(const MemberDefinition& definition, const std::string& site_name,
                                  const std::filesystem::path& working_directory);

// Has the executable and the scripts that are words of `command`; the other files count only if a member
// reads them. Unless `is_site_program`, the scripts must be the same at every site.
Fingerprint DescribeCommandCode(const CommandFiles& files, const std::vector<std::string>& command,
                                bool is_site_program);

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
