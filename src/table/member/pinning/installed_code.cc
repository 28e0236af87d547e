#include "table/member/pinning/installed_code.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/system/executable.h"
#include "base/text.h"
#include "ensemble/observer/child_code.h"
#include "ensemble/observer/observer.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// Puts `mirror` before `directory` in the search path `variable`, or else first.
void SelectMirror(const std::string& variable, const fs::path& directory, const std::string& mirror,
                  SpawnRequest& process) {
  const std::string prefix = variable + '=';
  const auto entry = std::ranges::find_if(process.environment,
                                          [&](const std::string& text) { return text.starts_with(prefix); });
  if (entry == process.environment.end()) return process.environment.push_back(prefix + mirror);
  std::vector<std::string_view> parts = SplitText(std::string_view(*entry).substr(prefix.size()), ':');
  const auto original = std::ranges::find_if(parts, [&](std::string_view part) {
    std::error_code error;
    return fs::equivalent(part, directory, error);
  });
  parts.insert(original != parts.end() ? original : parts.begin(), mirror);
  *entry = fmt::format("{}{}", prefix, fmt::join(parts, ":"));
}

bool IsSearchDirectory(const fs::path& directory) {
  const std::string search_path = GetEnvironmentVariable("PATH");
  return std::ranges::any_of(SplitText(search_path, ':'), [&](const fs::path& entry) {
    return (entry / "").lexically_normal() == directory / "";
  });
}

// Returns the directory that has the module's outermost package.
fs::path FindImportDirectory(const fs::path& path) {
  fs::path directory = path.parent_path();
  while (directory.has_relative_path() && fs::exists(directory / "__init__.py"))
    directory = directory.parent_path();
  return directory;
}

}  // namespace

InstalledCode::InstalledCode(const fs::path& pin_directory, const std::string& table_directory)
    : pin_(pin_directory), files_(table_directory, 0) {
  for (const fs::path& path : pin_.ListOriginals()) AddEntry(path);
}

void InstalledCode::PinFile(const std::string& path) {
  pin_.PinInstalledFile(path);
  AddEntry(path);
}

InstalledCode::Entry* InstalledCode::AddEntry(const std::string& path) {
  if (const auto entry = entries_.find(path); entry != entries_.end()) return &entry->second;
  const FileState copy = files_.ReadState(pin_.GetCopyPath(path));
  if (copy.type != FileState::Type::kRegular || pin_.IsCopyRejected(path)) return nullptr;
  // A link to the copy changes its change time.
  std::error_code error;
  const Duration pin_time =
      fs::file_time_type::clock::to_sys(fs::last_write_time(copy.path, error)).time_since_epoch();
  // A program may have been installed earlier in PATH since this one was pinned.
  const std::optional<std::string> selected_path = FindExecutable(fs::path(path).filename(), "/");
  const bool is_in_search_path =
      (selected_path &&
       (selected_path == path || ReadFileState(*selected_path, true).change_time >= pin_time)) ||
      (!IsRegularFile(path) && IsSearchDirectory(fs::path(path).parent_path()));
  return &(entries_[path] = {files_.ComputeDigest(copy), pin_time, is_in_search_path});
}

// Of the programs that PATH has selected for one name, the run keeps the first.
bool InstalledCode::IsDisplacing(const std::string& path, const Entry& entry) const {
  return entry.is_in_search_path && std::ranges::any_of(entries_, [&](const auto& other) {
           return other.second.is_in_search_path && other.second.pin_time < entry.pin_time &&
                  fs::path(other.first).filename() == fs::path(path).filename();
         });
}

InstalledCode::Entry InstalledCode::CompareWithOriginal(const std::string& path, Entry entry) {
  const FileState file = ReadFileState(
      entry.is_in_search_path ? FindExecutable(fs::path(path).filename(), "/").value_or(path) : path, true);
  if (std::exchange(entry.stamp, file.stamp) != file.stamp || file.stamp == 0)
    entry.is_changed = file.type != FileState::Type::kRegular || files_.ComputeDigest(file) != entry.digest;
  return entry;
}

void InstalledCode::BeginAttempt(const fs::path& mirror_directory, SpawnRequest& process) {
  for (auto& [path, entry] : entries_) entry = CompareWithOriginal(path, entry);
  // A purge of the scratch file system may have removed a copy. The master still compares the file.
  std::erase_if(entries_, [&](const auto& entry) {
    return entry.second.is_changed &&
           (!fs::exists(pin_.GetCopyPath(entry.first)) || pin_.IsCopyRejected(entry.first) ||
            IsDisplacing(entry.first, entry.second));
  });
  std::set<std::pair<std::string, fs::path>> search_directories;
  std::map<std::string, std::string> copy_paths;
  for (const auto& [path, entry] : entries_) {
    if (!entry.is_changed) continue;
    const std::string& copy_path = copy_paths[path] = GetMirrorPath(mirror_directory, path);
    if (fs::path(process.executable).lexically_normal() == path) process.executable = copy_path;
    std::replace(process.arguments.begin() + 1, process.arguments.end(), path, copy_path);
    const fs::path directory = fs::path(path).parent_path();
    if (entry.is_in_search_path) search_directories.emplace("PATH", directory);
    if (path.find(".so") != std::string::npos) search_directories.emplace("LD_LIBRARY_PATH", directory);
    if (path.ends_with(".py") ||
        (path.ends_with(".so") && !fs::path(path).filename().native().starts_with("lib")))
      search_directories.emplace("PYTHONPATH", FindImportDirectory(path));
  }
  if (copy_paths.empty()) return;
  BuildMirror(mirror_directory);
  Observer::GetInstance().RedirectPaths(std::move(copy_paths));
  for (const auto& [variable, directory] : search_directories)
    SelectMirror(variable, directory, GetMirrorPath(mirror_directory, directory), process);
}

void InstalledCode::BuildMirror(const fs::path& mirror_directory) const {
  std::set<fs::path> copied_paths;
  for (const auto& [original, entry] : entries_) {
    if (!entry.is_changed) continue;
    copied_paths.insert(original);
    const fs::path copy_path = GetMirrorPath(mirror_directory, original),
                   stored_path = pin_.GetCopyPath(original);
    fs::create_directories(copy_path.parent_path());
    // The original may have been a link to a binary, which finds its libraries from where it is installed.
    const auto target = std::ranges::find_if(entries_, [digest = entry.digest](const auto& other) {
      return other.second.digest == digest && !other.second.is_changed;
    });
    if (target != entries_.end() && IsElfFile(stored_path)) {
      fs::create_symlink(target->first, copy_path);
    } else if (link(stored_path.c_str(), copy_path.c_str()) != 0) {
      fs::copy_file(stored_path, copy_path, fs::copy_options::skip_existing);
    }
  }
  LinkOriginalTree(mirror_directory, copied_paths);
}

// A script may set its own search path, and DT_RPATH comes before LD_LIBRARY_PATH.
std::optional<InstalledCode::Change> InstalledCode::EndAttempt(const std::vector<ObservedFile>& files) {
  std::optional<Change> change;
  const size_t entry_count = entries_.size();
  for (const ObservedFile& file : files) {
    // Members rebuild this program themselves.
    if (file.kind == ObservedFile::Kind::kOutput) {
      if (const auto built = entries_.extract(file.path); built && built.mapped().is_changed)
        change = {file.path};
    }
    const Entry* entry = IsPinnedCode(file) ? AddEntry(file.path) : nullptr;
    if (entry != nullptr && entry->digest != file.digest) change = {file.path, true, entry->is_changed};
  }
  // Another worker may have pinned the program that one of these has displaced in PATH.
  if (entries_.size() > entry_count) {
    for (const fs::path& path : pin_.ListOriginals()) AddEntry(path);
  }
  for (const auto& [path, entry] : entries_) {
    const std::string suffix = path.substr(path.rfind('/'));
    const auto displaces_entry = [&](const ObservedFile& file) {
      return IsPinnedCode(file) && file.path != path && file.path.ends_with(suffix) &&
             file.change_time >= entry.pin_time;
    };
    if (const auto file =
            entry.is_in_search_path ? std::ranges::find_if(files, displaces_entry) : files.end();
        file != files.end())
      return Change{fmt::format("{} (which precedes {} in PATH)", file->path, path), true, entry.is_changed};
    std::optional<Change> later_build;
    for (const ObservedFile& file : files) {
      if ((!entry.is_changed && file.change_time <= entry.pin_time) || !IsPinnedCode(file) ||
          !pin_.IsLaterVersion(file.path, path))
        continue;
      // The rebuild may have come during this attempt.
      if (!entry.is_changed && (std::ranges::count(files, path, &ObservedFile::path) == 0 ||
                                !CompareWithOriginal(path, entry).is_changed))
        break;
      pin_.RejectCopy(file.path);
      later_build = {file.path, true, true};
    }
    if (later_build) return later_build;
    if (entry.is_changed && !change) change = {path, false, true};
  }
  return change;
}

}  // namespace metacomm
