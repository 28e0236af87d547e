#include "table/output/mapped_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "base/error.h"
#include "base/system/file_descriptor.h"

namespace metacomm {

SharedBytes MapFile(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) ThrowSystemError("open " + path);
  struct stat status{};
  if (fstat(file.get(), &status) != 0) ThrowSystemError("read " + path);
  const auto size = static_cast<size_t>(status.st_size);
  if (size == 0) return {};
  void* address = mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file.get(), 0);
  if (address == MAP_FAILED) ThrowSystemError("map " + path);
  return {std::shared_ptr<void>(address, [size](void* mapping) { munmap(mapping, size); }),
          {static_cast<const uint8_t*>(address), size}};
}

}  // namespace metacomm
