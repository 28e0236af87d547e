#include "launcher/process/file_overlay.h"

#include <sys/stat.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <utility>

#include "base/error.h"
#include "mpi/reissue/replay_files.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxFollowedLinkCount = 40;
constexpr size_t kMaxKeptTextSize = 1 << 20;

bool IsBelowDirectory(const fs::path& path, const fs::path& directory) {
  return !directory.empty() && std::ranges::mismatch(directory, path).in1 == directory.end();
}

fs::file_status ReadEntryStatus(const fs::path& path) {
  std::error_code ignored;
  return fs::symlink_status(path, ignored);
}

bool HaveSameDevice(const fs::path& left, const fs::path& right) {
  struct stat left_status{}, right_status{};
  return stat(left.c_str(), &left_status) == 0 && stat(right.c_str(), &right_status) == 0 &&
         left_status.st_dev == right_status.st_dev;
}

fs::path GetOriginalLink(const fs::path& copy) { return copy.native() + mpi::kOriginalLinkSuffix; }

}  // namespace

FileOverlay::~FileOverlay() {
  std::error_code ignored;
  for (const fs::path& directory : private_directories_) fs::remove_all(directory, ignored);
}

bool FileOverlay::IsExempt(const fs::path& path) const {
  for (fs::path parent = path; parent.has_relative_path(); parent = parent.parent_path()) {
    if (own_paths_.contains(parent) || private_directories_.contains(parent)) return true;
  }
  return std::ranges::any_of(options_.exempt_directories,
                             [&](const fs::path& directory) { return IsBelowDirectory(path, directory); });
}

fs::path FileOverlay::ResolveLinks(const fs::path& path, bool follows_last_link) const {
  std::deque<fs::path> names(path.begin(), path.end());
  fs::path result;
  for (int link_count = 0; !names.empty();) {
    const fs::path name = std::move(names.front());
    names.pop_front();
    if (name.empty() || name == ".") continue;
    result = name == ".." ? result.parent_path() : result / name;
    // The links in /proc differ for each process.
    if ((names.empty() && !follows_last_link) || IsBelowDirectory(result, "/proc")) continue;
    const auto copy = copies_.find(result);
    std::error_code is_no_link;
    const fs::path target = fs::read_symlink(copy != copies_.end() ? copy->second.path : result, is_no_link);
    if (is_no_link || ++link_count > kMaxFollowedLinkCount) continue;
    result = result.parent_path();
    names.insert(names.begin(), target.begin(), target.end());
  }
  return result;
}

FileOverlay::Copy FileOverlay::CreateCopy(const fs::path& path, Access access) {
  // A rename within one file system keeps the descriptors of an open copy valid.
  const fs::path directory = HaveSameDevice(options_.private_directory.parent_path(), path.parent_path())
                                 ? options_.private_directory
                                 : path.parent_path() / options_.private_directory.filename();
  if (private_directories_.insert(directory).second) fs::create_directories(directory);
  Copy copy{directory / (std::to_string(copies_.size()) + path.extension().string())};
  const fs::file_status status = ReadEntryStatus(path);
  if (fs::is_directory(status)) {
    fs::create_directory(copy.path);
  } else if (fs::is_symlink(status)) {
    fs::copy_symlink(path, copy.path);
  } else if (fs::exists(status) && (access == Access::kReplace || access == Access::kSetEntry)) {
    std::ofstream(copy.path).close();
    fs::permissions(copy.path, status.permissions());
  } else if (fs::exists(status)) {
    fs::copy_file(path, copy.path);
    fs::last_write_time(copy.path, fs::last_write_time(path));
    copy.original_time = fs::last_write_time(copy.path);
    fs::create_symlink(path, GetOriginalLink(copy.path));
  }
  return copy;
}

std::optional<fs::path> FileOverlay::RedirectPath(const fs::path& path, Access access) {
  if ((access == Access::kRead || access == Access::kReadLink) && copies_.empty()) return std::nullopt;
  const fs::path original = ResolveLinks(path, access <= Access::kChangeStatus);
  const fs::path used_path = SelectPath(original, access);
  return used_path == path || IsBelowDirectory(original, "/proc") ? std::nullopt : std::optional(used_path);
}

fs::path FileOverlay::SelectPath(const fs::path& original, Access access) {
  const bool is_read = access == Access::kRead || access == Access::kReadLink;
  auto entry = copies_.find(original);
  if (entry == copies_.end()) {
    const fs::file_status status = ReadEntryStatus(original);
    const bool is_directory = fs::is_directory(status), is_new = !fs::exists(status);
    if (is_read || IsExempt(original) || fs::is_other(status) || !fs::is_directory(original.parent_path()))
      return original;
    if (access == Access::kCreateDirectory && is_new) own_paths_.insert(original);
    if (access == Access::kRenameSource && is_directory)
      throw Error(ErrorCode::kSystem, "it renames the directory " + original.string());
    if (access == Access::kAppend && fs::is_regular_file(status)) appended_texts_.try_emplace(original);
    const bool is_temporary = is_new && IsBelowDirectory(original, options_.temporary_directory) &&
                              !IsBelowDirectory(original, options_.working_directory);
    if (is_temporary) own_paths_.insert(original);
    if (is_temporary || access == Access::kCreateDirectory || (is_directory && access != Access::kSetEntry) ||
        (access == Access::kAppend && !is_new))
      return original;
    entry = copies_.emplace(original, CreateCopy(original, access)).first;
    if (access == Access::kUpdate && !is_new) unused_copies_.insert(entry->second.path);
  }
  Copy& copy = entry->second;
  if (access == Access::kReplace || access == Access::kRenameSource || access == Access::kSetEntry) {
    if (std::exchange(copy.original_time, std::nullopt)) fs::remove(GetOriginalLink(copy.path));
  }
  // A directory's entries are overlaid one by one, so the copy of a directory only says that it exists.
  if (access == Access::kCreateDirectory && !fs::exists(ReadEntryStatus(original)) &&
      !fs::exists(ReadEntryStatus(copy.path))) {
    fs::create_directory(original);
  }
  const bool is_directory = fs::is_directory(ReadEntryStatus(copy.path));
  return is_directory && access != Access::kSetEntry ? original : copy.path;
}

bool FileOverlay::RenameOwnDirectory(const fs::path& source, const fs::path& target) {
  if (!IsExempt(ResolveLinks(source, false)) || !fs::is_directory(ReadEntryStatus(source))) return false;
  if (!fs::exists(ReadEntryStatus(target))) own_paths_.insert(ResolveLinks(target, false));
  return true;
}

void FileOverlay::KeepAppendedText(const fs::path& path, std::string_view text) {
  std::string& kept_text = appended_texts_.at(path);
  if (kept_text.size() < kMaxKeptTextSize) kept_text += text;
}

void FileOverlay::RecordDescriptorUse(const fs::path& path, bool is_write) {
  if (unused_copies_.erase(path) != 0 && is_write) rewritten_copies_.insert(path);
}

std::map<fs::path, fs::path> FileOverlay::ApplyChanges(Scope scope, const OpenFiles& open_files) {
  std::map<fs::path, fs::path> discarded_copies;
  for (const auto& [path, text] : appended_texts_) {
    if (scope == Scope::kAllChanges) std::ofstream(path, std::ios::app) << text;
  }
  // A directory follows its entries.
  for (auto entry = copies_.rbegin(); entry != copies_.rend(); ++entry) {
    const auto& [original, copy] = *entry;
    const fs::file_status status = ReadEntryStatus(copy.path);
    std::error_code ignored;
    if (!fs::exists(status) && scope == Scope::kAllChanges) fs::remove(original, ignored);
    if (fs::is_directory(status)) continue;
    if (scope != Scope::kAllChanges && (!copy.original_time || rewritten_copies_.contains(copy.path)))
      discarded_copies.emplace(original, copy.path);
    if (!fs::exists(status)) continue;
    if (copy.original_time && open_files.fixed_paths.contains(copy.path))
      throw Error(ErrorCode::kSystem,
                  "it has mapped " + original.string() + ", or a child has that open for an update");
    const bool is_applied =
        copy.original_time
            ? scope == Scope::kAllChanges && fs::last_write_time(copy.path) != copy.original_time
            : scope == Scope::kAllChanges || open_files.written_paths.contains(copy.path) ||
                  (scope == Scope::kMissingFiles && !fs::exists(ReadEntryStatus(original)));
    if (!is_applied) continue;
    fs::rename(copy.path, original);
    discarded_copies.erase(original);
  }
  return discarded_copies;
}

}  // namespace metacomm
