#include "base/files/file_age.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/files/pinned_directory.h"
#include "base/system/file_descriptor.h"

namespace metacomm {
namespace {

// Opening makes an NFS client fetch the current attributes.
std::optional<Duration> ReadModificationTime(const std::string& path, bool touches) {
  const FileDescriptor file(open(ResolvePinnedPath(path).c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes{};
  if (!file || (touches && futimens(file.get(), nullptr) != 0) || fstat(file.get(), &attributes) != 0)
    return std::nullopt;
  return std::chrono::seconds(attributes.st_mtim.tv_sec) + Duration(attributes.st_mtim.tv_nsec);
}

}  // namespace

std::optional<Duration> MeasureFileAge(const std::string& path, const std::string& scratch_directory) {
  const Duration now = ReadModificationTime(scratch_directory, true)
                           .value_or(std::chrono::system_clock::now().time_since_epoch());
  const std::optional<Duration> modification_time = ReadModificationTime(path, false);
  return modification_time ? std::optional(now - *modification_time) : std::nullopt;
}

}  // namespace metacomm
