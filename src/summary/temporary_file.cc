#include "summary/temporary_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>

#include "base/error.h"

namespace metacomm {

TemporaryFile::TemporaryFile(const std::string& directory) : path_(directory + "/.metacomm-summary-XXXXXX") {
  descriptor_ = FileDescriptor(mkostemp(path_.data(), O_CLOEXEC));
  if (descriptor_.get() < 0 || unlink(path_.c_str()) != 0) ThrowSystemError("create " + path_);
}

void TemporaryFile::Append(ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t size = write(descriptor_.get(), bytes.data(), bytes.size());
    if (size < 0) ThrowSystemError("write the temporary copy of the field to " + path_);
    bytes = bytes.subspan(size);
    size_ += size;
  }
}

void TemporaryFile::Read(uint64_t offset, std::span<uint8_t> bytes) const {
  if (pread(descriptor_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)) != std::ssize(bytes))
    ThrowSystemError("read " + path_);
}

std::shared_ptr<void> TemporaryFile::Map(uint64_t size) {
  errno = posix_fallocate(descriptor_.get(), 0, static_cast<off_t>(size));
  if (errno != 0) ThrowSystemError("allocate the summary's maps in " + path_);
  void* const address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_.get(), 0);
  if (address == MAP_FAILED) ThrowSystemError("map " + path_);
  return {address, [size](void* mapping) { munmap(mapping, size); }};
}

}  // namespace metacomm
