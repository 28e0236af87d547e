#include "mpi/reissue/replay_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <map>

#include "base/system/file_descriptor.h"
#include "mpi/reissue/replay.h"

namespace metacomm::mpi {

void EndFileRedirection(const char* end_path) {
  namespace fs = std::filesystem;
  std::map<int, fs::path> originals;  // By descriptor.
  std::error_code error;
  for (const fs::directory_entry& link : fs::directory_iterator("/proc/self/fd", error)) {
    const fs::path original = fs::read_symlink(fs::read_symlink(link, error) += kOriginalLinkSuffix, error);
    if (!error) originals[std::stoi(link.path().filename())] = original;
  }
  std::ignore = access(end_path, F_OK);
  for (const auto& [descriptor, path] : originals) {
    const int descriptor_flags = fcntl(descriptor, F_GETFD);
    const FileDescriptor original(open(path.c_str(), fcntl(descriptor, F_GETFL) | O_CLOEXEC));
    // A file that was extended from its end is longer in the copy.
    const off_t offset = std::min(lseek(descriptor, 0, SEEK_CUR), lseek(original.get(), 0, SEEK_END));
    if (!original || lseek(original.get(), offset, SEEK_SET) < 0 ||
        dup3(original.get(), descriptor, (descriptor_flags & FD_CLOEXEC) != 0 ? O_CLOEXEC : 0) < 0)
      ThrowReplayError("cannot open " + path.string() + " again after its replay");
  }
}

}  // namespace metacomm::mpi
