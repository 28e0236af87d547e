// The storage of all workers' logs: an unlinked file that only grows.
#pragma once

#include <filesystem>

#include "base/system/file_descriptor.h"
#include "mpi/reissue/event.h"

namespace metacomm::mpi {

class LogFile {
 public:
  explicit LogFile(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // What cannot be written stays in memory, up to 64 MiB. Beyond that, the
  // whole log is discarded.
  Extent Append(ByteView bytes);
  // Throws kSystem if the log was discarded, or if the bytes have another checksum.
  SharedBytes Read(const Extent& extent) const;
  // Why the log was discarded, or nothing.
  const std::string& failure() const { return failure_; }

 private:
  // Throws kSystem.
  void WriteAtEnd(ByteView bytes);

  const std::filesystem::path directory_;
  FileDescriptor file_;
  uint64_t file_size_ = 0;
  Bytes buffer_;  // The bytes after those in the file.
  std::string failure_;
};

}  // namespace metacomm::mpi
