#include "ensemble/identity/file_stamp.h"

#include <sys/stat.h>

namespace metacomm {

FileStamp ReadFileStamp(const std::string& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return {.size = -1};
  return {status.st_ino, status.st_size, status.st_ctim.tv_sec * 1s + status.st_ctim.tv_nsec * 1ns};
}

}  // namespace metacomm
