#pragma once

#include <string>

#include "base/bytes.h"
#include "base/system/file_descriptor.h"

namespace metacomm {

// The standard output or standard error of one command, in bounded memory.
class OutputCapture {
 public:
  static constexpr size_t kTailSize = 64 << 10;

  // Keeps only the last kTailSize bytes, or a few more.
  OutputCapture() = default;
  // Keeps up to `size_limit` bytes. If they are many, they are in the file `overflow_path`.
  OutputCapture(std::string overflow_path, uint64_t size_limit)
      : overflow_path_(std::move(overflow_path)), size_limit_(size_limit) {}

  // Reads what the non-blocking `pipe` holds, but a bounded amount, because a writer may never pause.
  // Throws kSystem if the overflow file cannot be written.
  void ReadAvailable(int pipe);
  bool IsTooLarge() const { return size_limit_ > 0 && size_ > size_limit_; }
  // Ends the capture. Returns what it has kept, or only the tail if IsTooLarge.
  SharedBytes TakeContents();

 private:
  std::string overflow_path_;
  uint64_t size_limit_ = 0;
  uint64_t size_ = 0;
  Bytes buffer_;  // Everything, or the tail if overflow_file_ is open.
  FileDescriptor overflow_file_;
};

}  // namespace metacomm
