#include "ensemble/observer/private_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "base/files/write_probe.h"

namespace metacomm {

const std::string* PrivateFiles::FindDirectory(const std::string& path) const {
  const auto directory =
      std::ranges::find_if(directories_, [&](const std::string& prefix) { return path.starts_with(prefix); });
  return directory != directories_.end() ? &*directory : nullptr;
}

// The probe fails for as long as less than its size has been freed.
void PrivateFiles::PrepareRemoval(const std::string& path) {
  const std::string* directory = FindDirectory(path);
  struct stat status{};
  if (directory == nullptr || lstat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return;
  removed_size_ += status.st_blocks * S_BLKSIZE;
  if (removed_size_ < kWriteProbeSize) return;
  removed_size_ = 0;
  writes_.RecordError(*directory, TryWrite(*directory));
}

void PrivateFiles::SetOldOutputs(const std::vector<std::string>& resolved_paths) {
  for (const std::string& path : resolved_paths) old_outputs_[path] = ReadFileVersion(path);
}

std::optional<std::string> PrivateFiles::OpenFile(const std::string& path, int flags) {
  if ((flags & O_TRUNC) != 0) PrepareRemoval(path);
  if ((flags & (O_TRUNC | O_EXCL)) == 0 && ((flags & O_APPEND) != 0 || (flags & O_CREAT) == 0))
    RecordLookup(path);
  if (old_outputs_.empty() || (flags & O_ACCMODE) == O_RDONLY) return std::nullopt;
  std::error_code error;
  const auto output = old_outputs_.find(std::filesystem::canonical(path, error));
  if (output == old_outputs_.end() || output->second == FileVersion() ||
      ReadFileVersion(output->first) != output->second)
    return std::nullopt;
  if ((flags & (O_TRUNC | O_APPEND)) == 0) return output->first;
  output_appends_[output->first] = (flags & O_TRUNC) == 0;
  return std::nullopt;
}

void PrivateFiles::RecordLookup(const std::string& path) {
  if (old_outputs_.empty() || !Contains(path) || access(path.c_str(), F_OK) == 0) return;
  std::error_code error;
  const auto output = old_outputs_.find(std::filesystem::weakly_canonical(path, error));
  if (output != old_outputs_.end() && output->second == FileVersion()) output_appends_[output->first] = true;
}

void PrivateFiles::RecordWrite(const std::string& resolved_path, uint64_t offset) {
  const auto output = old_outputs_.find(resolved_path);
  if (output != old_outputs_.end() && (offset == 0 || offset == output->second.size))
    output_appends_[resolved_path] = offset > 0;
}

bool PrivateFiles::RecordExtension(const std::string& path, int flags) {
  return (flags & O_ACCMODE) != O_RDONLY && (flags & (O_TRUNC | O_EXCL)) == 0 && Contains(path) &&
         ((flags & O_APPEND) != 0 || ReadFileVersion(path).size > 0) && extended_paths_.insert(path).second;
}

void PrivateFiles::FinishReport(AttemptReport& report) {
  extended_paths_.clear();
  report.output_appends = std::exchange(output_appends_, {});
  old_outputs_.clear();
}

}  // namespace metacomm
