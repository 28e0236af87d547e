// The input files of one attempt.
#pragma once

#include <filesystem>
#include <set>

#include "base/files/file_version.h"
#include "table/member/staging/file_cache.h"
#include "table/member/staging/retained_tree.h"

namespace metacomm {

struct OutputDeclaration;

// Fills an empty directory as `cp -a` would. Every `target` is relative to it, and its parent directories are
// created. Of two files with one target, the first is used. Failures throw kSystem or
// std::filesystem::filesystem_error.
class ScratchDirectory {
 public:
  // Without a `cache`, large files are copied from their source_path.
  ScratchDirectory(std::string path, const FileCache* cache) : path_(std::move(path)), cache_(cache) {}

  // Call before any file is added. The directory may then have what `tree` has retained, and AddInputFile
  // reuses that. `tree` must outlive this object. See RetainedTree::BeginStaging for `max_size`.
  void UseRetainedTree(RetainedTree& tree, uint64_t max_size);
  // The member must write `target`, so AddCopy and AddInputFile add nothing there or below it. If it is a
  // glob, or a link leads to it, what they add is subject to ListUnchangedOutputs.
  void ReserveOutput(const std::string& target);
  bool IsReserved(const std::string& target) const;
  // The reserved `target` has the member's values. Those that `declaration` finds in an old
  // version must not remain in it. `declaration` must outlive this object.
  void MarkValueOutput(const std::string& target, const OutputDeclaration* declaration) {
    value_outputs_.emplace_back(target, declaration);
  }
  const std::vector<std::pair<std::string, const OutputDeclaration*>>& value_outputs() const {
    return value_outputs_;
  }
  // Makes AddLinks keep a link in the name of an output that has an old version. That version is then added
  // by its real name, and is subject to ListUnchangedOutputs and ListExtendedOutputs.
  void KeepOutputLinks() { keeps_output_links_ = true; }
  // Whether the member has written an output only by its real name, whose link AddLinks has left out.
  bool NeedsOutputLinks() const;
  void AddDirectory(const std::string& target);
  void AddContents(const std::string& target, ByteView contents, bool is_executable);
  // Like AddContents, for a file of a directory. At the path of an output, it may be an input or an old
  // version, so it is withheld, and subject to FindMissedInput.
  void AddDirectoryEntry(const std::string& target, ByteView contents, bool is_executable);
  // Call after adding the member's own files, and before the files to which the links lead. A link is left
  // out if an earlier file is at or below its target, or an output that may have an old version. One that is
  // not internal must lead to such a file. It is also left out if it would hide one of `targets`, the files
  // that are yet to be added. A link to one of `own_directories`, which --input has given to the member, is
  // kept.
  void AddLinks(const InputLinks& links, const std::set<std::string>& targets,
                const std::set<std::string>& own_directories = {});
  // Returns whether it has added the file.
  bool AddCopy(const std::string& target, const std::string& source_path);
  // With a `link_cache`, the file is a link to the copy there. Both must outlive this object.
  // With `may_copy_link`, the observer may replace the link by a copy, which later attempts then reuse.
  void AddInputFile(const InputFile& file, const FileCache* link_cache, bool may_copy_link = false);
  void RankOwnFile(const std::string& target, uint32_t time_rank) {
    ranked_targets_[time_rank].push_back(target);
  }
  // Call last. Makes the member's own files newer than the others, whose host may have a fast clock. Those of
  // RankOwnFile are the oldest of them, and get times in the order of their ranks.
  void DateOwnFiles();

  const std::string& path() const { return path_; }
  const std::set<std::string>& files() const { return files_; }
  // Those of AddContents and AddDirectoryEntry.
  const std::set<std::string>& own_files() const { return own_files_; }
  bool IsBehindLink(std::string target) const;
  // Returns `target` without the links of AddLinks.
  std::string ResolveTarget(const std::string& target) const;
  // Whether `target` is a symbolic link to the cache, whose readers the observer cannot tell.
  bool IsLinkToCache(const std::string& target) const { return cache_links_.contains(target); }
  // The paths in the cache with which files share their inodes.
  std::vector<std::string> ListSharedPaths() const;
  bool HasOnlyFile(const std::string& target) const {
    return files_.size() == 1 && files_.contains(target) && directories_.empty();
  }
  bool HasTarget(const std::string& target) const {
    return files_.contains(target) || outputs_.contains(target);
  }
  // Whether the file at the absolute `path`, which has no symbolic links, is a declared output or part of
  // one.
  bool IsOutput(const std::filesystem::path& path) const;
  // Returns the added files that match the glob of an output, unless the member has written them.
  std::set<std::string> ListUnchangedOutputs() const;
  // Returns the absolute paths of the added outputs to which a link leads, or that have values, and of
  // the withheld files.
  std::vector<std::string> ListOldOutputs() const;
  // Returns the targets of those to which the member has appended. Where `appends` of the AttemptReport does
  // not tell, they have grown and still begin with their old contents.
  std::vector<std::string> ListExtendedOutputs(const std::map<std::string, bool>& appends) const;
  // Returns a withheld file that the member may have looked for. `appends` is as above.
  std::optional<std::string> FindMissedInput(const std::map<std::string, bool>& appends,
                                             bool is_observed) const;
  // Returns the targets of the shared inodes that this or another member has modified. The attempt may then
  // have read wrong data. `is_observed` is whether the observer has seen all of its processes.
  std::vector<std::string> ListModifiedFiles(bool is_observed) const;

 private:
  struct SharedInode {
    const InputFile* file = nullptr;
    const FileCache* cache = nullptr;
    std::string path;
    std::optional<uint64_t> inode_number;
  };

  // Returns false if the target is taken, or is reached through a link.
  bool ClaimTarget(const std::string& target);
  bool IsOutputAlias(const std::string& target) const;
  bool MatchesOutputGlob(const std::string& target) const;
  bool HasFileAt(const std::string& target) const;
  std::vector<std::string> ListOutputsAt(const std::string& target) const;
  // Returns where to add the file for `target`, or nullopt if it is an old output or ClaimTarget fails.
  std::optional<std::string> ClaimInputTarget(const std::string& target);
  // Returns the absolute path at which to create a file or a link for `target`.
  std::string PrepareNewEntry(const std::string& target);
  bool HasInputContents(const FileDescriptor& copy, const InputFile& file, const FileCache* link_cache) const;
  void ShareInputFile(const InputFile& file, const FileCache& cache);
  void ApplyMetadata(const InputFile& file, const std::string& target);
  void RecordOutputMatch(const std::string& target);

  std::string path_;
  Duration start_time_ = std::chrono::system_clock::now().time_since_epoch();
  const FileCache* cache_;
  RetainedTree* retained_tree_ = nullptr;
  std::set<std::string> files_, own_files_, directories_, outputs_, links_, cache_links_, withheld_files_;
  // The outputs to which targets lead. A member may read the old version through a link, or the new one.
  std::map<std::string, std::string> linked_outputs_;
  std::map<std::string, uint64_t> old_output_checksums_;  // By target; see ListOldOutputs.
  struct OutputAlias {
    std::string output;
    FileVersion staged_version;
  };
  std::map<std::string, OutputAlias> output_aliases_;  // By the real name of an output with an old version.
  bool keeps_output_links_ = false;
  std::vector<std::string> output_globs_;
  std::vector<std::pair<std::string, const OutputDeclaration*>> value_outputs_;  // See MarkValueOutput.
  std::vector<SharedInode> shared_inodes_;
  std::map<std::string, FileVersion> output_matches_;  // By target.
  std::map<uint32_t, std::vector<std::string>> ranked_targets_;
  Duration newest_time_{};  // Of the files that are not the member's own.
};

}  // namespace metacomm
