// The files that every member gets, stored once per host under the digest of their contents.
#pragma once

#include "table/input/table_job.h"
#include "table/member/staging/checked_file.h"

namespace metacomm {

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
  struct Entry {
    std::string path;
    bool is_linkable = true;  // False once a member has modified the file through a link.
  };

  // A file is read from its source_path. If that is missing or has other contents, `remote_source` is used.
  explicit FileCache(std::string directory, Source remote_source = {})
      : directory_(std::move(directory)), remote_source_(std::move(remote_source)) {}

  // Returns an intact copy of `file`, which it first stores if there is none. An interrupted copy is resumed.
  Entry StoreFile(const InputFile& file) const;
  // Whether the copy at `path` is unmodified.
  static bool IsIntact(const InputFile& file, const std::string& path);
  // The path of the linkable copy.
  std::string GetPath(const InputFile& file) const;

  const std::string& directory() const { return directory_; }

 private:
  void WriteCopy(const InputFile& file, const std::string& partial_path) const;

  std::string directory_;
  Source remote_source_;
};

}  // namespace metacomm
