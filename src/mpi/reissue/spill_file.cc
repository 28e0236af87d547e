#include "mpi/reissue/spill_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "base/system/blocking_write.h"
#include "base/system/file_descriptor.h"

namespace metacomm::mpi {
namespace {

constexpr size_t kMinSpilledSize = 64 << 10;
// These leave the program its share of the disk and of vm.max_map_count.
constexpr uint64_t kReservedDiskSize = 1 << 30;
constexpr uint32_t kMaxMappingCount = 16384;

std::atomic<uint32_t> mapping_count = 0;

}  // namespace

SharedBytes SpillToFile(const SharedBytes& bytes, const std::filesystem::path& directory) {
  const size_t size = bytes.size();
  std::error_code ignored;
  if (size < kMinSpilledSize || mapping_count >= kMaxMappingCount ||
      std::filesystem::space(directory, ignored).available < kReservedDiskSize + size) {
    return bytes;
  }
  std::string path = directory / "replay-XXXXXX";
  const FileDescriptor file(mkostemp(path.data(), O_CLOEXEC));
  // A file server may report a failed write only at the sync.
  if (!file || unlink(path.c_str()) != 0 || !WriteBlocking(file.get(), bytes, write) ||
      fdatasync(file.get()) != 0)
    return bytes;
  void* const address = mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return bytes;
  ++mapping_count;
  const auto unmap = [size](void* mapping) {
    munmap(mapping, size);
    --mapping_count;
  };
  return {std::shared_ptr<void>(address, unmap), {static_cast<const uint8_t*>(address), size}};
}

}  // namespace metacomm::mpi
