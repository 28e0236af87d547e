#pragma once

#include <string>

#include "base/bytes.h"
#include "base/system/file_descriptor.h"

namespace metacomm {

// Copies bytes into mapped temporary files, so that they need no memory of the process.
class SpillBuffer {
 public:
  explicit SpillBuffer(std::string directory) : directory_(std::move(directory)) {}

  // A file's space is freed with its last copy. Throws kSystem if the disk is full.
  SharedBytes CopyBytes(ByteView bytes);

 private:
  struct File;

  const std::string directory_;
  std::weak_ptr<File> file_;  // The latest.
};

}  // namespace metacomm
