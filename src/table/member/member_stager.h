#pragma once

#include "table/member/pinning/pinned_files.h"
#include "table/member/staging/member_inputs.h"
#include "table/member/staging/scratch_directory.h"

namespace metacomm {

// A file that a cell names is no longer what it was at the start of the run, as this host sees it.
struct ModifiedFileError : std::runtime_error {
  using runtime_error::runtime_error;
};

// Gives each attempt its own input files, and a command line that refers only to those.
class MemberStager {
 public:
  struct CommandLine {
    std::string executable;  // Absolute, or relative to the scratch directory.
    std::vector<std::string> arguments;
    std::string executable_digest;  // The SHA-256, if the file is readable.
  };

  // `definition` and `cache` must outlive this object. See PinnedFiles for the other parameters.
  MemberStager(const MemberDefinition& definition, const std::string& site_name,
               std::filesystem::path working_directory, const FileCache* cache, uint64_t revision_key);

  // Puts the files that all members get into the cache, unless they are there. Throws kSystem.
  void StoreCommonFiles();
  const CommandFiles& command_files() const { return pinned_files_.files(); }

  // Throws kSystem, filesystem_error or ModifiedFileError, and kInvalidArgument for what cannot be staged on
  // any host.
  CommandLine StageMember(uint64_t unit_id, std::span<const std::string_view> cells, const MemberInput& input,
                          ScratchDirectory& scratch);
  bool HasArgumentPlaceholders() const;

 private:
  std::string FindExecutableDigest() const;

  const MemberDefinition& definition_;
  const std::filesystem::path working_directory_;
  const FileCache* cache_;
  PinnedFiles pinned_files_;
  std::vector<TextTemplate> argument_templates_, file_templates_;
};

}  // namespace metacomm
