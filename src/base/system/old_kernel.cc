#include "base/system/old_kernel.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <vector>

#include "base/error.h"

// The headers of Linux 3.10 lack these.
#if defined(__x86_64__) && !defined(SYS_memfd_create)
#define SYS_getrandom 318
#define SYS_memfd_create 319
#endif

namespace metacomm {

FileDescriptor CreateAnonymousFile(const std::string& name) {
  constexpr unsigned kCloseOnExec = 1;  // MFD_CLOEXEC.
  FileDescriptor file(static_cast<int>(syscall(SYS_memfd_create, name.c_str(), kCloseOnExec)));
  if (file || errno != ENOSYS) return file;
  std::string path = "/dev/shm/" + name + "-XXXXXX";
  file = FileDescriptor(mkostemp(path.data(), O_CLOEXEC));
  if (file) unlink(path.c_str());
  return file;
}

void FillRandomBytes(std::span<uint8_t> bytes) {
  while (!bytes.empty()) {
    ssize_t size = syscall(SYS_getrandom, bytes.data(), bytes.size(), 0);
    if (size < 0 && errno == ENOSYS) {
      const FileDescriptor device(open("/dev/urandom", O_RDONLY | O_CLOEXEC));
      size = device ? read(device.get(), bytes.data(), bytes.size()) : -1;
    }
    if (size < 0 && errno != EINTR) ThrowSystemError("cannot get random bytes");
    if (size > 0) bytes = bytes.subspan(size);
  }
}

void CloseDescriptorsFrom(int first_descriptor) {
  std::vector<int> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    descriptors.push_back(std::stoi(entry.path().filename()));
  }
  for (const int descriptor : descriptors) {
    if (descriptor >= first_descriptor) close(descriptor);
  }
}

}  // namespace metacomm
