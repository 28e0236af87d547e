#include "ensemble/observer/append_redirection.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "base/system/file_descriptor.h"

namespace metacomm {

std::optional<std::string> AppendRedirection::FindSubstitute(const std::string& path, int flags) {
  if ((flags & O_ACCMODE) == O_RDONLY || (flags & (O_TRUNC | O_EXCL | O_PATH | O_DIRECTORY)) != 0)
    return std::nullopt;
  const std::optional<std::string> resolved_path = rules_.FindOutputPath(path, true);
  if (!resolved_path) return std::nullopt;
  auto entry = substitutes_.find(*resolved_path);
  if (entry == substitutes_.end()) {
    const FileState file = files_.ReadState(*resolved_path);
    // An empty file may be a lock. Fortran opens both its inputs and the files that it extends with O_RDWR.
    if (file.type != FileState::Type::kRegular || file.size == 0 || rules_.HasWritten(file.path) ||
        ((flags & O_APPEND) == 0 && !files_.HasJournalEntry(file.path, directories_.has_other_sites)))
      return std::nullopt;
    std::string temporary_path = directories_.temporary + "metacomm-append-XXXXXX";
    const FileDescriptor temporary_file(mkostemp(temporary_path.data(), O_CLOEXEC));
    if (!temporary_file) return std::nullopt;
    std::ignore = ftruncate(temporary_file.get(), static_cast<off_t>(file.size));
    entry = substitutes_.emplace(file.path, Substitute{files_.ResolvePath(temporary_path, true)}).first;
  }
  // The file may be large, so only a descriptor that can read gets the contents.
  Substitute& substitute = entry->second;
  if ((flags & O_ACCMODE) == O_RDWR && !substitute.has_contents) {
    std::error_code error;
    substitute.has_contents = std::filesystem::copy_file(
        *resolved_path, substitute.path, std::filesystem::copy_options::overwrite_existing, error);
    if (!substitute.has_contents) return std::nullopt;
  }
  return substitute.path;
}

bool AppendRedirection::IsSubstitute(const std::string& resolved_path) const {
  return std::ranges::any_of(substitutes_,
                             [&](const auto& entry) { return entry.second.path == resolved_path; });
}

bool AppendRedirection::EndAttempt(const std::function<std::set<std::string>()>& list_open_files) {
  if (substitutes_.empty()) return false;
  const bool is_open =
      std::ranges::any_of(list_open_files(), std::bind_front(&AppendRedirection::IsSubstitute, this));
  for (const auto& [path, substitute] : std::exchange(substitutes_, {})) unlink(substitute.path.c_str());
  return is_open;
}

}  // namespace metacomm
