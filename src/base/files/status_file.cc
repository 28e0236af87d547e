#include "base/files/status_file.h"

#include <algorithm>

#include "base/error.h"
#include "base/files/file_system.h"

namespace metacomm {

void StoreStatusFile(const std::string& path, std::string contents, bool is_durable) {
  constexpr uint64_t kBlockSize = 4096;
  try {
    ReplaceFile(path, contents, {.is_durable = is_durable});
  } catch (const Error& error) {
    if (error.code() != ErrorCode::kDiskFull) throw;
    const std::unique_ptr<File> file = GetPosixFileSystem().OpenFile(path, OpenMode::kWrite);
    const uint64_t size = file->GetSize();
    if (contents.size() > (size + kBlockSize - 1) / kBlockSize * kBlockSize) throw;
    contents.resize(std::max<uint64_t>(contents.size(), size), ' ');
    file->Write(0, AsBytes(contents));
  }
}

}  // namespace metacomm
