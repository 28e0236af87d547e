// The files that every member gets, stored once per host under the digest of their contents.
#pragma once

#include "table/input/table_job.h"
#include "table/member/staging/checked_file.h"

namespace metacomm {

// The permission bits of a member's copy, which it may always change.
mode_t GetStagedMode(const InputFile& file);

// Digests files. The contents of small ones stay in the InputFile, up to a total size.
class InputFileDescriber {
 public:
  // Throws kSystem.
  InputFile DescribeFile(const std::string& source_path, std::string target);

 private:
  uint64_t inline_size_ = 0;
};

// Failures throw kSystem or std::filesystem::filesystem_error.
class FileCache {
 public:
  // Passes the contents of `file` from `offset` on to `consume`.
  using Source = std::function<void(const InputFile& file, uint64_t offset, const BlockConsumer& consume)>;
  // Tells the source which files it is about to be asked for. Their digests are distinct.
  using Announcer = std::function<void(const std::vector<const InputFile*>& files)>;

  // A file is read from its source_path. If that is missing or has other contents, `remote_source` is used.
  explicit FileCache(std::string directory, Source remote_source = {}, Announcer announce_files = {})
      : directory_(std::move(directory)),
        copy_directory_(directory_),
        remote_source_(std::move(remote_source)),
        announce_files_(std::move(announce_files)) {}

  // Returns the path of a read-only copy of `file`, which it first stores if there is none. An interrupted
  // copy is resumed.
  std::string StoreFile(const InputFile& file) const;
  // The same for many files, with one sync.
  void StoreFiles(std::vector<const InputFile*> files) const;
  // Whether StoreFile would find its copy without reading it.
  bool HasFile(const InputFile& file) const;

  // Like StoreFile, for a copy to which members get links. It belongs to one target, and has the mode and
  // time of a staged file. One that was modified is replaced by a new inode.
  std::string StoreLinkedFile(const InputFile& file) const;
  // Returns the inode number of that copy, or nullopt if it is missing or was modified.
  std::optional<uint64_t> FindLinkedInode(const InputFile& file) const;
  // tmpfs does not date a write through a mapping. There, this compares the contents of that copy, and dates
  // it if they differ. With `are_updates_marked`, it does so only if the copy has kUpdateMarkMode.
  void DateMappedWrites(const InputFile& file, bool are_updates_marked) const;

  const std::string& directory() const { return directory_; }

 private:
  std::string GetPath(const InputFile& file) const;
  std::string GetLinkedPath(const InputFile& file) const;
  // The permission bits that a stored copy may have.
  mode_t GetAllowedMode(const InputFile& file) const;
  // Returns the path of a new, verified copy that is to be renamed to `path`.
  std::string WriteCopy(const InputFile& file, const std::string& path, bool is_locked,
                        bool is_synced = true) const;

  std::string directory_;
  CopyDirectory copy_directory_;
  Source remote_source_;
  Announcer announce_files_;
  // By SHA-256: a faster checksum of the same contents, for DateMappedWrites.
  mutable std::map<std::string, uint64_t> linked_checksums_;
};

}  // namespace metacomm
