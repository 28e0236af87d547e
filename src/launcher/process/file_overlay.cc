#include "launcher/process/file_overlay.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <utility>

#include "base/error.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxFollowedLinkCount = 40;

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

}  // namespace

FileOverlay::FileOverlay(Options options, const FileHistory& history)
    : options_(std::move(options)), history_(history), exclusive_creations_(history.exclusive_creations) {}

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

bool FileOverlay::HasKnownBase(const fs::path& original) const {
  const ChangedFile* file = history_.FindChangedFile(original);
  return history_.is_complete && file != nullptr && !file->is_shared &&
         (!file->existed || file->base_size || file->base_contents) && !IsExempt(original) &&
         file->version == ReadEntryVersion(original) && !fs::is_directory(ReadEntryStatus(original));
}

FileOverlay::Copy& FileOverlay::AddCopy(const fs::path& original) {
  std::error_code error;
  if (const auto entry = copies_.find(original); entry != copies_.end()) {
    fs::remove(entry->second.path, error);
    return entry->second = {entry->second.path};
  }
  // A rename within one file system keeps the descriptors of an open copy valid.
  fs::path directory = original.parent_path() / options_.private_directory.filename();
  if (HaveSameDevice(options_.private_directory.parent_path(), original.parent_path()) ||
      (fs::create_directory(directory, error), error))
    directory = options_.private_directory;
  if (private_directories_.insert(directory).second) fs::create_directories(directory);
  const fs::path path = directory / (std::to_string(originals_.size()) + original.extension().string());
  originals_.emplace(path, original);
  return copies_[original] = {path};
}

void FileOverlay::CreateCopy(const fs::path& original, Access access) {
  const ChangedFile* base = HasKnownBase(original) ? history_.FindChangedFile(original) : nullptr;
  const fs::file_status status = ReadEntryStatus(original);
  Copy& copy = AddCopy(original);
  copy.is_exact = base != nullptr || !fs::exists(status);
  if (base != nullptr ? !base->existed : !fs::exists(status)) return;
  if (base != nullptr && base->base_contents) {
    std::ofstream(copy.path, std::ios::binary) << *base->base_contents;
  } else if (fs::is_directory(status)) {
    fs::create_directory(copy.path);
  } else if (fs::is_symlink(status)) {
    fs::copy_symlink(original, copy.path);
  } else if (access == Access::kReplace || access == Access::kSetEntry) {
    std::ofstream(copy.path).close();
  } else {
    fs::copy_file(original, copy.path);
    if (base != nullptr) fs::resize_file(copy.path, base->base_size.value_or(0));
    fs::last_write_time(copy.path, fs::last_write_time(original));
  }
  if (fs::is_regular_file(status)) fs::permissions(copy.path, status.permissions());
  copy.initial_version = ReadEntryVersion(copy.path);
}

const FileOverlay::Copy* FileOverlay::FindExactCopy(const fs::path& original) {
  if (!copies_.contains(original) && HasKnownBase(original)) CreateCopy(original, Access::kRead);
  const auto entry = copies_.find(original);
  return entry != copies_.end() && entry->second.is_exact ? &entry->second : nullptr;
}

const fs::path* FileOverlay::FindOriginal(const fs::path& copy_path) const {
  const auto entry = originals_.find(copy_path);
  return entry != originals_.end() ? &entry->second : nullptr;
}

std::optional<fs::path> FileOverlay::RedirectPath(const fs::path& path, Access access) {
  const fs::path original = ResolveLinks(path, access <= Access::kChangeStatus);
  const fs::path used_path = SelectPath(original, access);
  return used_path == path || IsBelowDirectory(original, "/proc") ? std::nullopt : std::optional(used_path);
}

fs::path FileOverlay::SelectPath(const fs::path& original, Access access) {
  if (!copies_.contains(original) && HasKnownBase(original)) CreateCopy(original, access);
  if (!copies_.contains(original)) {
    const fs::file_status status = ReadEntryStatus(original);
    const bool is_directory = fs::is_directory(status), is_new = !fs::exists(status);
    if (access == Access::kRead || access == Access::kReadLink || IsExempt(original) ||
        fs::is_other(status) || !fs::is_directory(original.parent_path()))
      return original;
    // The call fails as it did before. Fortran tries to open each of its inputs for an update.
    const fs::path written_path = is_new || access > Access::kReplace ? original.parent_path() : original;
    if (access != Access::kChangeStatus && ::access(written_path.c_str(), W_OK) != 0) return original;
    if (access == Access::kCreateDirectory && is_new) own_paths_.insert(original);
    if (access == Access::kRenameSource && is_directory)
      throw Error(ErrorCode::kSystem, "it renames the directory " + original.string());
    const bool is_temporary = is_new && IsBelowDirectory(original, options_.temporary_directory) &&
                              !IsBelowDirectory(original, options_.working_directory);
    if (is_temporary) own_paths_.insert(original);
    if (is_temporary || access == Access::kCreateDirectory || (is_directory && access != Access::kSetEntry) ||
        (access == Access::kAppend && !is_new))
      return original;
    CreateCopy(original, access);
  }
  Copy& copy = copies_.at(original);
  copy.is_exact |= access == Access::kReplace || access == Access::kSetEntry;
  if (access == Access::kReplace || access == Access::kSetEntry) lost_inputs_.erase(original);
  copy.is_appended |= access == Access::kAppend;
  // A directory's entries are overlaid one by one, so the copy of a directory only says that it exists.
  if (access == Access::kCreateDirectory && !fs::exists(ReadEntryStatus(original)) &&
      !fs::exists(ReadEntryStatus(copy.path))) {
    fs::create_directory(original);
  }
  const bool is_directory = fs::is_directory(ReadEntryStatus(copy.path));
  return is_directory && access != Access::kSetEntry ? original : copy.path;
}

void FileOverlay::RestoreInput(const fs::path& path, uint64_t event_count, bool is_read_only) {
  const fs::path original = ResolveLinks(path, true);
  // The rank has replaced a file from before the job, of which the history has no contents.
  if (const ChangedFile* file = history_.FindChangedFile(original);
      history_.is_complete && file != nullptr && file->existed && !file->is_shared &&
      file->replacement_event_count && !file->base_contents &&
      !(copies_.contains(original) && copies_.at(original).is_exact))
    lost_inputs_.insert(original);
  const auto entry = history_.inputs.find(original);
  if (entry == history_.inputs.end() || HasKnownBase(original)) return;
  const std::vector<InputVersion>& versions = entry->second;
  const size_t count =
      std::ranges::upper_bound(versions, event_count, {}, &InputVersion::event_count) - versions.begin();
  if (count == 0 ||
      (std::exchange(restored_input_counts_[original], count) == count && copies_.contains(original)))
    return;
  const InputVersion& input = versions[count - 1];
  const bool is_current = input.version == ReadFileVersion(original);
  lost_inputs_.erase(original);
  if (is_current && !copies_.contains(original)) return;
  if (input.contents && fs::is_directory(original.parent_path())) {
    const fs::path& copy_path = AddCopy(original).path;
    std::ofstream(copy_path, std::ios::binary) << *input.contents;
    fs::permissions(copy_path, fs::perms::owner_all);
    copies_.at(original).initial_version = ReadEntryVersion(copy_path);
  } else if (is_current) {
    CreateCopy(original, Access::kRead);
  } else if (const ChangedFile* file = history_.FindChangedFile(original);
             file == nullptr || file->replacement_event_count || (is_read_only && !file->is_shared)) {
    // Other files are updated in place, in parts that the rank is not known to read.
    lost_inputs_.insert(original);
    if (ReadFileVersion(original).inode_number == 0) RecordRead(original);
  }
}

void FileOverlay::RecordRead(const fs::path& path) const {
  const fs::path& original = FindOriginal(path) != nullptr ? *FindOriginal(path) : path;
  if (lost_inputs_.contains(original))
    throw Error(ErrorCode::kNotFound,
                "it reads " + original.string() + ", which has changed since it read it");
}

std::optional<fs::path> FileOverlay::PrepareExclusiveCreation(const fs::path& path, Access access,
                                                              uint64_t event_count) {
  const fs::path original = ResolveLinks(path, false);
  const auto entry = exclusive_creations_.find(original);
  if (entry == exclusive_creations_.end() || !entry->second.extract(event_count) || IsExempt(original))
    return std::nullopt;
  if (!fs::is_directory(ReadEntryStatus(original))) {
    if (access != Access::kCreateDirectory && fs::is_directory(original.parent_path()))
      AddCopy(original).is_exact = true;
    return std::nullopt;
  }
  return access == Access::kCreateDirectory ? std::optional(AddCopy(original).path) : std::nullopt;
}

void FileOverlay::RecordRename(const fs::path& source, const fs::path& target) {
  const auto source_entry = copies_.find(ResolveLinks(source, false));
  const auto target_entry = copies_.find(ResolveLinks(target, false));
  if (source_entry == copies_.end()) return;
  const bool is_exact = std::exchange(source_entry->second.is_exact, true);
  if (target_entry != copies_.end()) target_entry->second.is_exact = is_exact;
}

void FileOverlay::RecordWrite(const fs::path& copy_path, uint64_t offset, uint64_t size) {
  Copy& copy = copies_.at(originals_.at(copy_path));
  if (!copy.is_extended) copy.is_extended = offset == copy.initial_version.size;
  if (offset <= copy.rewritten_size) copy.rewritten_size = std::max(copy.rewritten_size, offset + size);
}

// Fortran replaces a file by writing its first record and truncating it there.
void FileOverlay::RecordTruncation(const fs::path& copy_path, uint64_t size) {
  Copy& copy = copies_.at(originals_.at(copy_path));
  if (size > copy.rewritten_size) return;
  copy.is_exact = true;
  lost_inputs_.erase(originals_.at(copy_path));
}

std::optional<std::vector<std::pair<std::string, fs::path>>> FileOverlay::ListDirectory(
    const fs::path& directory) const {
  if (IsExempt(directory)) return std::nullopt;
  std::vector<std::pair<std::string, fs::path>> entries = {{".", directory}, {"..", directory.parent_path()}};
  std::set<fs::path> real_paths;
  bool differs = false;
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, ignored)) {
    const fs::path& path = *real_paths.insert(entry.path()).first;
    const auto copy = copies_.find(path);
    const bool is_present = copy != copies_.end() ? fs::exists(ReadEntryStatus(copy->second.path))
                            : HasKnownBase(path)  ? history_.FindChangedFile(path)->existed
                                                  : !private_directories_.contains(path);
    if (is_present) entries.emplace_back(path.filename(), path);
    differs |= !is_present;
  }
  for (auto copy = copies_.upper_bound(directory);
       copy != copies_.end() && IsBelowDirectory(copy->first, directory); ++copy) {
    if (copy->first.parent_path() != directory || real_paths.contains(copy->first) ||
        !fs::exists(ReadEntryStatus(copy->second.path)))
      continue;
    entries.emplace_back(copy->first.filename(), copy->second.path);
    differs = true;
  }
  return differs ? std::optional(std::move(entries)) : std::nullopt;
}

bool FileOverlay::RenameOwnDirectory(const fs::path& source, const fs::path& target) {
  if (!IsExempt(ResolveLinks(source, false)) || !fs::is_directory(ReadEntryStatus(source))) return false;
  if (!fs::exists(ReadEntryStatus(target))) own_paths_.insert(ResolveLinks(target, false));
  return true;
}

}  // namespace metacomm
