#pragma once

#include "ensemble/observer/host_files.h"
#include "table/member/pinning/pinned_files.h"
#include "table/member/staging/member_inputs.h"
#include "table/member/staging/scratch_directory.h"
#include "table/member/staging/shared_inodes.h"
#include "table/member/staging/worker_directories.h"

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
    std::string executable_digest;                   // The SHA-256, if the file is readable.
    std::map<std::string, ObservedFile> cell_files;  // The sources of what the cells name, by target.
    std::set<std::string> modified_targets;          // Those of them that have changed since the run started.
  };

  struct Options {
    std::string site_name;
    std::filesystem::path working_directory;  // Relative paths in the command refer to it.
    std::filesystem::path scratch_root;
    const FileCache* cache = nullptr;
    std::string table_directory;  // See HostFiles.
    uint64_t revision_key = 0;    // See PinnedFiles.
  };

  // `definition`, `directories` and the cache must outlive this object.
  MemberStager(const MemberDefinition& definition, const WorkerDirectories& directories, Options options);

  // Puts the files that all members get into the cache, unless they are there. Throws kSystem.
  void StoreCommonFiles();
  const CommandFiles& command_files() const { return pinned_files_.files(); }

  // Throws kSystem, filesystem_error or ModifiedFileError, and kInvalidArgument for what cannot be staged on
  // any host. With a `retained_tree`, the files that all members get stay for the next attempt.
  CommandLine StageMember(uint64_t unit_id, std::span<const std::string_view> cells,
                          const LinkedMemberInput& input, ScratchDirectory& scratch,
                          RetainedTree* retained_tree);
  bool HasArgumentPlaceholders() const;
  // Later members get a copy of the file, since one has modified its shared inode.
  void StopSharing(const std::string& target);

 private:
  std::string FindExecutableDigest() const;
  void PinFiles();
  void OpenScratchCache();
  // Returns null if each member gets a copy.
  const FileCache* FindLinkCache(const InputFile& file) const;
  void StageCellFiles(const std::string& word, ScratchDirectory& scratch, CommandLine& command);

  const MemberDefinition& definition_;
  const WorkerDirectories& directories_;
  const Options options_;
  HostFiles host_files_;
  bool has_chosen_sharing_ = false;
  InodeSharing sharing_;
  std::optional<FileCache> scratch_cache_;  // For hard links, which cannot cross file systems.
  PinnedFiles pinned_files_;
  std::vector<MemberInputTemplate> input_templates_;
  std::vector<TextTemplate> argument_templates_, file_templates_;
};

std::string DescribeModifiedCellFile(const std::string& target);

}  // namespace metacomm
