#include "export/output_file.h"

#include <fcntl.h>

#include <filesystem>

#include "base/error.h"
#include "base/system/file_descriptor.h"

namespace metacomm {

void WriteFileAtomically(const std::string& path,
                         const std::function<void(const std::string& path)>& write_file) {
  if (std::filesystem::is_directory(path)) {
    throw Error(ErrorCode::kInvalidArgument, "--output: " + path + " is a directory; expected a file name");
  }
  const auto status = std::filesystem::symlink_status(path);
  if (exists(status) && !is_regular_file(status)) return write_file(path);
  const std::string temporary_path = path + ".partial-" + std::to_string(getpid());
  if (!FileDescriptor(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666))) {
    ThrowSystemError("create " + path);
  }
  try {
    write_file(temporary_path);
    std::filesystem::rename(temporary_path, path);
  } catch (...) {
    unlink(temporary_path.c_str());
    throw;
  }
}

}  // namespace metacomm
