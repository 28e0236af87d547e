#include "ensemble/observer/private_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <utility>

#include "base/files/write_probe.h"

namespace metacomm {

const std::string* PrivateFiles::FindDirectory(const std::string& path) const {
  const auto directory =
      std::ranges::find_if(directories_, [&](const std::string& prefix) { return path.starts_with(prefix); });
  return directory != directories_.end() ? &*directory : nullptr;
}

void PrivateFiles::RecordError(const std::string& path, int error_number) {
  if (storage_fault_.empty() && (error_number == ENOSPC || error_number == EDQUOT))
    storage_fault_ = fmt::format("cannot write to {}: {}", path, std::strerror(error_number));
}

// The probe fails for as long as less than its size has been freed.
void PrivateFiles::PrepareRemoval(const std::string& path) {
  const std::string* directory = FindDirectory(path);
  struct stat status{};
  if (directory == nullptr || lstat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return;
  removed_size_ += status.st_blocks * S_BLKSIZE;
  if (removed_size_ < kWriteProbeSize) return;
  removed_size_ = 0;
  RecordError(*directory, TryWrite(*directory));
}

void PrivateFiles::SetOldOutputs(const std::vector<std::string>& resolved_paths) {
  for (const std::string& path : resolved_paths) old_outputs_[path] = ReadFileVersion(path);
}

std::optional<std::string> PrivateFiles::OpenFile(const std::string& path, int flags) {
  if ((flags & O_TRUNC) != 0) PrepareRemoval(path);
  if (old_outputs_.empty() || (flags & O_ACCMODE) == O_RDONLY) return std::nullopt;
  std::error_code error;
  const auto output = old_outputs_.find(std::filesystem::canonical(path, error));
  if (output == old_outputs_.end() || ReadFileVersion(output->first) != output->second) return std::nullopt;
  if ((flags & (O_TRUNC | O_APPEND)) == 0) return output->first;
  output_appends_[output->first] = (flags & O_TRUNC) == 0;
  return std::nullopt;
}

void PrivateFiles::RecordWrite(const std::string& resolved_path, uint64_t offset) {
  const auto output = old_outputs_.find(resolved_path);
  if (output != old_outputs_.end() && (offset == 0 || offset == output->second.size))
    output_appends_[resolved_path] = offset > 0;
}

void PrivateFiles::FinishReport(AttemptReport& report) {
  report.storage_fault = std::exchange(storage_fault_, {});
  report.output_appends = std::exchange(output_appends_, {});
  old_outputs_.clear();
}

}  // namespace metacomm
