#include "base/system/process_pipes.h"

#include <sys/stat.h>

#include <filesystem>

namespace metacomm {

ProcessPipes ListPipes(pid_t pid) {
  ProcessPipes pipes;
  std::error_code error;
  for (std::filesystem::directory_iterator link("/proc/" + std::to_string(pid) + "/fd", error), end;
       link != end; link.increment(error)) {
    // The permissions of the link are the descriptor's access mode.
    struct stat status{}, link_status{};
    if (stat(link->path().c_str(), &status) != 0 || !S_ISFIFO(status.st_mode) ||
        lstat(link->path().c_str(), &link_status) != 0)
      continue;
    const PipeId id = (uint64_t{status.st_dev} * 0x9e3779b97f4a7c15 + status.st_ino) << 1 | 1;
    if ((link_status.st_mode & S_IRUSR) != 0) pipes.read_ends.insert(id);
    if ((link_status.st_mode & S_IWUSR) != 0) pipes.write_ends.insert(id);
  }
  return pipes;
}

}  // namespace metacomm
