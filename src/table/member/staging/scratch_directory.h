// The input files of one attempt.
#pragma once

#include <filesystem>
#include <set>

#include "table/member/staging/file_cache.h"

namespace metacomm {

// Fills an empty directory. Every `target` is relative to it, and its parent directories are created. Of two
// files with one target, the first is used. Failures throw kSystem or std::filesystem::filesystem_error.
class ScratchDirectory {
 public:
  // Without a `cache`, large files are copied from their source_path.
  ScratchDirectory(std::string path, const FileCache* cache) : path_(std::move(path)), cache_(cache) {}

  // The member must write `target`, so AddCopy and AddInputFile add nothing there or below it. If it is a
  // glob, what they add is subject to RemoveUnchangedOutputs.
  void ReserveOutput(const std::string& target);
  void AddDirectory(const std::string& target);
  void AddContents(const std::string& target, ByteView contents, bool is_executable);
  // Like AddContents, for a file of a directory that may hold old outputs.
  void AddDirectoryEntry(const std::string& target, ByteView contents, bool is_executable);
  // Returns whether it has added the file.
  bool AddCopy(const std::string& target, const std::string& source_path);
  // A large file is a link to the cache's copy, until some member modifies that. `file` must outlive this
  // object.
  void AddInputFile(const InputFile& file);
  // The same, but also a small file is a link: executing a new copy takes a tenth of the time of a short
  // member.
  void AddExecutable(const InputFile& file);

  const std::string& path() const { return path_; }
  const std::set<std::string>& files() const { return files_; }
  // Those of AddContents and AddDirectoryEntry.
  const std::set<std::string>& own_files() const { return own_files_; }
  bool HasTarget(const std::string& target) const {
    return files_.contains(target) || outputs_.contains(target);
  }
  // Whether the file at the absolute `path`, which has no symbolic links, is a declared output or part of
  // one.
  bool IsOutput(const std::filesystem::path& path) const;
  // Removes the added files that match the glob of an output, unless the member has written them.
  void RemoveUnchangedOutputs() const;
  // Whether the member has nothing here to write to, so that any write changes the time of the directory.
  bool HasOnlyExecutable() const { return has_executable_ && files_.size() == 1 && directories_.empty(); }
  // Whether this or another member has modified a linked file. The attempt may then have read wrong data.
  bool HasModifiedLink() const;

 private:
  // Returns false if the target is taken.
  bool ClaimTarget(const std::string& target);
  bool IsReserved(const std::string& target) const;
  bool MatchesOutputGlob(const std::string& target) const;
  void PlaceInputFile(const InputFile& file, bool should_link);
  void BackdateFile(const std::string& target) const;
  void RecordOutputMatch(const std::string& target);

  std::string path_;
  const FileCache* cache_;
  // Later than the time of a link.
  const std::filesystem::file_time_type old_time_ = std::filesystem::file_time_type::clock::now() - 1h;
  bool has_executable_ = false;
  std::set<std::string> files_, own_files_, directories_, outputs_;
  std::vector<std::string> output_globs_;
  std::vector<const InputFile*> linked_files_;
  std::vector<std::pair<std::string, std::filesystem::file_time_type>> output_matches_;
};

}  // namespace metacomm
