#include "table/member/pinning/installed_code.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/system/executable.h"
#include "table/input/text.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kBytecodeDirectory = "__pycache__";

fs::path GetMirrorPath(const fs::path& mirror_directory, const fs::path& path) {
  return mirror_directory / path.lexically_normal().relative_path();
}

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

}  // namespace

bool HasPinnedContents(const InputFile& file, const std::string& path) {
  if (file.sha256.empty()) return !ReadFileStamp(path).exists();
  return access(path.c_str(), file.is_executable ? R_OK | X_OK : R_OK) == 0 &&
         InputFileDescriber().DescribeFile(path, "").sha256 == file.sha256;
}

std::string InstalledCode::Entry::FindCurrentPath() const {
  const std::string& path = installed.file.source_path;
  return installed.search_variable == "PATH" ? FindExecutable(fs::path(path).filename(), "/").value_or(path)
                                             : path;
}

void InstalledCode::AddFile(const InstalledFile& installed, const FileStamp& stamp) {
  entries_.push_back({installed, stamp});
}

void InstalledCode::BeginAttempt(const fs::path& mirror_directory, SpawnRequest& process) {
  open_events_ = {};
  ReadCreatedPath();
  for (Entry& entry : entries_) {
    if (entry.installed.file.sha256.empty()) WatchCreation(entry);
    const std::string path = entry.FindCurrentPath();
    if (const FileStamp stamp = ReadFileStamp(path); stamp != entry.stamp) {
      entry.is_changed = !HasPinnedContents(entry.installed.file, path);
      entry.stamp = stamp;
    }
  }
  if (FindChangedPath() == nullptr) return;
  BuildMirror(mirror_directory);
  std::set<std::pair<std::string, std::string>> search_directories;
  for (const Entry& entry : entries_) {
    if (!entry.is_changed) continue;
    const InstalledFile& installed = entry.installed;
    const std::string& path = installed.file.source_path;
    WatchFile(entry.FindCurrentPath());
    const std::string copy_path = GetMirrorPath(mirror_directory, path);
    if (process.executable == path) process.executable = copy_path;
    std::replace(process.arguments.begin() + 1, process.arguments.end(), path, copy_path);
    if (!installed.search_variable.empty())
      search_directories.emplace(installed.search_variable, installed.search_directory);
  }
  for (const auto& [variable, directory] : search_directories)
    SelectMirror(variable, directory, GetMirrorPath(mirror_directory, directory), process);
}

// Each copy lies at the path of its original, and everything else is a link to the original tree. So a
// program finds its libraries and data by any relative path.
void InstalledCode::BuildMirror(const fs::path& mirror_directory) const {
  std::set<fs::path> directories, copied_paths;
  for (const Entry& entry : entries_) {
    if (!entry.is_changed || entry.installed.selects_version) continue;
    const InputFile& file = entry.installed.file;
    copied_paths.insert(file.source_path);
    const fs::path copy_path = GetMirrorPath(mirror_directory, file.source_path);
    fs::create_directories(copy_path.parent_path());
    const std::string stored_path = cache_->StoreFile(file).path;
    if (link(stored_path.c_str(), copy_path.c_str()) != 0)
      fs::copy_file(stored_path, copy_path, fs::copy_options::skip_existing);
    for (fs::path path = fs::path(file.source_path).lexically_normal(); path.has_relative_path();)
      directories.insert(path = path.parent_path());
  }
  for (const fs::path& directory : directories) {
    std::error_code error;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
      // A new package would take precedence over the module that it has replaced.
      if (entry.path().filename() != kBytecodeDirectory &&
          !copied_paths.contains(entry.path().native() + ".py"))
        fs::create_symlink(entry.path(), GetMirrorPath(mirror_directory, entry.path()), error);
    }
  }
}

// A script may set its own search path, and DT_RPATH comes before LD_LIBRARY_PATH.
void InstalledCode::WatchFile(const fs::path& path) {
  if (!open_events_) open_events_ = FileDescriptor(inotify_init1(IN_CLOEXEC));
  if (inotify_add_watch(open_events_.get(), path.c_str(), IN_OPEN) < 0 && errno != ENOENT)
    ThrowSystemError(fmt::format("watch {}, which has changed since the run started", path.native()));
  // Python does not open a module whose bytecode is current.
  if (path.extension() == ".py") WatchFile(path.parent_path() / kBytecodeDirectory);
}

// A file that is created and removed during an attempt has the same stamp before and after. If the watch
// fails, as at the user's inotify limit, the stamps are still compared.
void InstalledCode::WatchCreation(Entry& entry) {
  if (!creation_events_) creation_events_ = FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const fs::path directory = fs::path(entry.installed.file.source_path).parent_path();
  entry.directory_watch =
      inotify_add_watch(creation_events_.get(), directory.c_str(), IN_CREATE | IN_MOVED_TO);
}

const std::string* InstalledCode::ReadCreatedPath() const {
  if (!creation_events_) return nullptr;
  const std::string* created_path = nullptr;
  std::array<char, 4096> buffer;
  for (ssize_t size = 0; (size = read(creation_events_.get(), buffer.data(), buffer.size())) > 0;) {
    inotify_event event;
    for (size_t offset = 0; std::cmp_less(offset, size); offset += sizeof event + event.len) {
      std::memcpy(&event, &buffer[offset], sizeof event);
      if (event.len == 0) continue;
      for (const Entry& entry : entries_) {
        const std::string& path = entry.installed.file.source_path;
        if (entry.directory_watch == event.wd && fs::path(path).filename() == &buffer[offset + sizeof event])
          created_path = &path;
      }
    }
  }
  return created_path;
}

const std::string* InstalledCode::FindWrittenPath() const {
  for (const Entry& entry : entries_) {
    if (ReadFileStamp(entry.FindCurrentPath()) != entry.stamp) return &entry.installed.file.source_path;
  }
  return ReadCreatedPath();
}

const std::string* InstalledCode::FindChangedPath() const {
  const auto entry = std::ranges::find(entries_, true, &Entry::is_changed);
  return entry != entries_.end() ? &entry->installed.file.source_path : nullptr;
}

bool InstalledCode::WasChangedFileUsed() const {
  // Without a version file, members get another version, and open nothing that could be watched.
  if (std::ranges::any_of(
          entries_, [](const Entry& entry) { return entry.is_changed && entry.installed.selects_version; }))
    return true;
  int event_size = 0;
  return open_events_ && (ioctl(open_events_.get(), FIONREAD, &event_size) != 0 || event_size > 0);
}

}  // namespace metacomm
