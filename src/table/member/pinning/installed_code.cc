#include "table/member/pinning/installed_code.h"

#include <fmt/format.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>

#include "table/member/pinning/code_search.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

bool IsModule(const InputFile& file) {
  return file.target.starts_with(fmt::format("{}/python/", kInstalledCopyDirectory));
}

void PrependDirectory(std::string_view variable, const std::string& directory, SpawnRequest& process) {
  const std::string prefix = fmt::format("{}=", variable);
  const auto entry = std::ranges::find_if(process.environment,
                                          [&](const std::string& text) { return text.starts_with(prefix); });
  if (entry == process.environment.end()) return process.environment.push_back(prefix + directory);
  entry->insert(prefix.size(), directory + ':');
}

}  // namespace

FileStamp ReadFileStamp(const std::string& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return {.size = -1};
  return {status.st_ino, status.st_size, status.st_ctim.tv_sec * 1s + status.st_ctim.tv_nsec * 1ns};
}

bool HasPinnedContents(const InputFile& file) {
  return access(file.source_path.c_str(), file.is_executable ? R_OK | X_OK : R_OK) == 0 &&
         InputFileDescriber().DescribeFile(file.source_path, "").sha256 == file.sha256;
}

InstalledCode::InstalledCode(const std::vector<InstalledFile>& files, const std::vector<FileStamp>& stamps) {
  for (size_t index = 0; index < files.size(); ++index)
    entries_.push_back({&files[index].file, stamps[index]});
}

void InstalledCode::BeginAttempt(ScratchDirectory& scratch, SpawnRequest& process) {
  open_events_ = {};
  bool has_changed_module = false;
  for (Entry& entry : entries_) {
    if (const FileStamp stamp = ReadFileStamp(entry.file->source_path); stamp != entry.stamp) {
      entry.is_changed = !HasPinnedContents(*entry.file);
      entry.stamp = stamp;
    }
    has_changed_module = has_changed_module || (entry.is_changed && IsModule(*entry.file));
  }
  if (FindChangedPath() == nullptr) return;
  for (const Entry& entry : entries_) {
    const InputFile& file = *entry.file;
    // Python takes all modules of a package from one directory.
    if (!entry.is_changed && !(has_changed_module && IsModule(file))) continue;
    scratch.AddInputFile(file);
    if (entry.is_changed) WatchFile(file.source_path);
    const std::string copy_path = process.working_directory + '/' + file.target;
    if (process.executable == file.source_path) process.executable = copy_path;
    std::replace(process.arguments.begin() + 1, process.arguments.end(), file.source_path, copy_path);
  }
  for (const auto& [variable, subdirectory] : kSearchedSubdirectories)
    PrependDirectory(variable, fs::path(process.working_directory) / kInstalledCopyDirectory / subdirectory,
                     process);
}

// A script may set its own search path, and DT_RPATH comes before LD_LIBRARY_PATH.
void InstalledCode::WatchFile(const std::string& path) {
  if (!open_events_) open_events_ = FileDescriptor(inotify_init1(IN_CLOEXEC));
  if (inotify_add_watch(open_events_.get(), path.c_str(), IN_OPEN) < 0 && errno != ENOENT)
    ThrowSystemError("watch " + path + ", which has changed since the run started");
}

bool InstalledCode::HasChangedDuringAttempt() const {
  return std::ranges::any_of(
      entries_, [](const Entry& entry) { return ReadFileStamp(entry.file->source_path) != entry.stamp; });
}

const std::string* InstalledCode::FindChangedPath() const {
  const auto entry = std::ranges::find(entries_, true, &Entry::is_changed);
  return entry != entries_.end() ? &entry->file->source_path : nullptr;
}

bool InstalledCode::WasChangedFileOpened() const {
  int event_size = 0;
  return open_events_ && (ioctl(open_events_.get(), FIONREAD, &event_size) != 0 || event_size > 0);
}

}  // namespace metacomm
