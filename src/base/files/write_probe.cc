#include "base/files/write_probe.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <utility>

namespace metacomm {

int TryWrite(const std::string& directory) {
  static constexpr std::array<char, kWriteProbeSize> kBlock{};
  const std::string path = directory + "/.metacomm-probe";
  const int file = open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  if (file < 0) return errno;
  const ssize_t size = write(file, kBlock.data(), kBlock.size());
  int error_number = size < 0 ? errno : std::cmp_less(size, kBlock.size()) ? ENOSPC : 0;
  if (close(file) != 0) error_number = errno;
  unlink(path.c_str());
  return error_number;
}

}  // namespace metacomm
