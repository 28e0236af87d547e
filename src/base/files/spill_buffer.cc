#include "base/files/spill_buffer.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/error.h"

namespace metacomm {
namespace {

constexpr size_t kMinFileCapacity = size_t{64} << 20;

}  // namespace

struct SpillBuffer::File {
  FileDescriptor descriptor;  // Closed once it is full.
  std::shared_ptr<const uint8_t> mapping;
  size_t size = 0, capacity = 0;
};

SharedBytes SpillBuffer::CopyBytes(ByteView bytes) {
  std::shared_ptr<File> file = file_.lock();
  if (!file || file->size + bytes.size() > file->capacity) {
    if (file) file->descriptor = {};
    file_.reset();
    std::string path = directory_ + "/.spill.XXXXXX";
    FileDescriptor descriptor(mkostemp(path.data(), O_CLOEXEC));
    if (!descriptor) ThrowSystemError("create " + path);
    unlink(path.c_str());
    const size_t capacity = std::max(kMinFileCapacity, bytes.size());
    void* address = mmap(nullptr, capacity, PROT_READ, MAP_SHARED, descriptor.get(), 0);
    if (address == MAP_FAILED) ThrowSystemError("map " + path);
    const auto unmap = [address, capacity](const uint8_t*) { munmap(address, capacity); };
    file_ = file = std::make_shared<File>(
        File{std::move(descriptor), {static_cast<const uint8_t*>(address), unmap}, 0, capacity});
  }
  if (pwrite(file->descriptor.get(), bytes.data(), bytes.size(), static_cast<off_t>(file->size)) !=
      std::ssize(bytes))
    ThrowSystemError("write a temporary file in " + directory_);
  return {file, {file->mapping.get() + std::exchange(file->size, file->size + bytes.size()), bytes.size()}};
}

}  // namespace metacomm
