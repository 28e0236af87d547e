#pragma once

#include <string>

#include "base/bytes.h"
#include "base/system/file_descriptor.h"

namespace metacomm {

// A file without a name, which disappears with the process. The methods throw kSystem or kDiskFull.
class TemporaryFile {
 public:
  explicit TemporaryFile(const std::string& directory);

  uint64_t size() const { return size_; }
  void Append(ByteView bytes);
  void Read(uint64_t offset, std::span<uint8_t> bytes) const;
  // Allocates `size` bytes of an empty file, and maps them for writing. The mapping may outlive this object.
  std::shared_ptr<void> Map(uint64_t size);

 private:
  std::string path_;
  FileDescriptor descriptor_;
  uint64_t size_ = 0;
};

}  // namespace metacomm
