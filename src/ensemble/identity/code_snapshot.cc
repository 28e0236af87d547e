#include "ensemble/identity/code_snapshot.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <deque>
#include <random>
#include <set>

#include "base/error.h"
#include "base/system/file_descriptor.h"
#include "ensemble/identity/code_pin.h"
#include "ensemble/observer/host_files.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

// These bound the start of a job in a large directory. Other code enters when a unit first uses it.
constexpr size_t kMaxScannedEntryCount = 10'000, kMaxScannedDirectorySize = 2000;
constexpr uint64_t kMaxScannedCodeSize = 128 << 20;
constexpr Duration kMaxScanDuration = 5s;
// A Pool may rebuild its model for each of many rounds.
constexpr uint64_t kKeptSnapshotCount = 16;
constexpr int kMaxLinkDepth = 40;  // As in path_resolution(7).
// It is also how a scan knows the snapshots of another job.
constexpr const char* kSnapshotLockFile = "snapshots.lock";

// Package managers own these, and they are large.
bool IsInstallation(const fs::path& directory) {
  std::error_code error;
  return std::ranges::any_of(std::array{"conda-meta", "pyvenv.cfg", "bin/metacomm", kSnapshotLockFile},
                             [&](const char* name) { return fs::exists(directory / name, error); });
}

fs::path GetRoundLink(const fs::path& directory, uint64_t round) {
  return directory / fmt::format("round-{}", round);
}

uint64_t ReadSnapshotNumber(const fs::path& link) {
  std::error_code error;
  return std::strtoull(fs::read_symlink(link, error).c_str(), nullptr, 10);
}

fs::path MakePartialPath(const fs::path& directory) {
  return directory / fmt::format("partial-{}-{:x}", getpid(), std::random_device()());
}

}  // namespace

bool IsCodeFile(const std::string& path) {
  return path.find("/lib/python") == std::string::npos &&
         (ClassifyReadFile(path) == ObservedFile::Kind::kModule || IsScript(path) || IsElfFile(path));
}

CodeSnapshot::CodeSnapshot(const fs::path& directory) {
  fs::create_directories(directory / "files");
  root_ = fs::canonical(directory / "files");
  const fs::path marker = directory / "instant";
  const FileDescriptor file(open(marker.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  time_ = ReadFileState(marker, false).modification_time;
}

CodeSnapshot CodeSnapshot::OpenRound(const fs::path& directory, uint64_t round, const Sources& sources) {
  const fs::path link = GetRoundLink(directory, round), latest_link = directory / "latest";
  if (fs::exists(link)) return CodeSnapshot(link);
  fs::create_directories(directory);
  // It makes the other workers wait for the copies. Without it, they would only copy the same files.
  const FileDescriptor lock(
      open((directory / kSnapshotLockFile).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  while (flock(lock.get(), LOCK_EX) != 0 && errno == EINTR) continue;
  if (fs::exists(link)) return CodeSnapshot(link);
  uint64_t number = ReadSnapshotNumber(latest_link);
  std::optional<CodeSnapshot> latest;
  if (number > 0) latest = CodeSnapshot(directory / std::to_string(number));
  std::error_code error;
  if (!latest || !latest->IsCurrent() || sources.is_displaced(*latest)) {
    // A killed worker may have left one of an earlier instant.
    for (++number; !fs::create_directory(directory / std::to_string(number));) ++number;
    CodeSnapshot snapshot(directory / std::to_string(number));
    snapshot.previous_ = latest ? &*latest : nullptr;
    snapshot.CopySources(sources);
    const fs::path partial_link = MakePartialPath(directory);
    fs::create_symlink(std::to_string(number), partial_link);
    fs::rename(partial_link, latest_link);
    if (number > kKeptSnapshotCount)
      fs::remove_all(directory / std::to_string(number - kKeptSnapshotCount), error);
  }
  // The round's earlier snapshot may be gone.
  if (!fs::exists(link)) fs::remove(link, error);
  fs::create_symlink(std::to_string(number), link, error);
  return CodeSnapshot(link);
}

bool CodeSnapshot::HasRound(const fs::path& directory, uint64_t round) {
  return access(GetRoundLink(directory, round).c_str(), F_OK) == 0;
}

bool CodeSnapshot::IsLater(const std::string& path) const {
  HostFiles files("", 0);
  // On NFS, opening the file refreshes its cached attributes.
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  const std::string resolved_path = files.ResolvePath(path, true);
  const FileState state = files.ReadState(resolved_path);
  return std::max({state.type == FileState::Type::kRegular ? state.change_time : 0s, files.ReadPathTime(path),
                   resolved_path != path ? files.ReadPathTime(resolved_path) : 0s}) >= time_;
}

bool CodeSnapshot::IsCurrent() const {
  return std::ranges::none_of(ListOriginals(), [&](const std::string& path) {
    std::error_code error;
    return !fs::exists(path, error) || IsLater(path) ||
           fs::read_symlink(path, error) != ReadOriginalLink(path);
  });
}

void CodeSnapshot::AddLinks(const std::string& path) const {
  int link_count = 0;
  const std::function<fs::path(const fs::path&)> resolve_path = [&](const fs::path& unresolved_path) {
    fs::path prefix;
    for (const fs::path& name : unresolved_path) {
      std::error_code error;
      if (!prefix.empty()) fs::create_directory(GetTreePath(prefix), error);
      prefix = name == ".." ? prefix.parent_path() : name == "." || name.empty() ? prefix : prefix / name;
      const fs::path target = fs::read_symlink(prefix, error);
      if (target.empty() || ++link_count > kMaxLinkDepth) continue;
      // A link that is later is missing from the tree, so the paths through it have no copies.
      if (ReadFileState(prefix, false).change_time < time_)
        fs::create_symlink(target.is_absolute() ? GetTreePath(target) : target.native(), GetTreePath(prefix),
                           error);
      prefix = resolve_path(prefix.parent_path() / target);
    }
    return prefix;
  };
  resolve_path(path);
}

bool CodeSnapshot::AddFile(const std::string& path) const {
  if (IsRegularFile(GetTreePath(path))) return true;
  if (IsLater(path)) return false;
  const FileState original = ReadFileState(HostFiles("", 0).ResolvePath(path, true), false);
  if (original.type != FileState::Type::kRegular || original.size > kMaxDigestedInputSize) return false;
  AddLinks(path);
  const std::string copy_path = GetTreePath(original.path);
  std::error_code error;
  if (previous_ != nullptr && !previous_->IsLater(original.path))
    fs::create_hard_link(previous_->GetTreePath(original.path), copy_path, error);
  if (!IsRegularFile(copy_path)) {
    const fs::path partial_path = MakePartialPath(fs::path(root_).parent_path());
    // Workers that copy the same file at once copy the same version.
    if (CopyAndSyncFile(original.path, partial_path, error) && !IsLater(path) && !IsRegularFile(copy_path))
      fs::rename(partial_path, copy_path, error);
    if (error && error != std::errc::permission_denied)
      LogMessage(fmt::format("cannot keep a copy of {}: {}", path, error.message()));
    fs::remove(partial_path, error);
  }
  return IsRegularFile(GetTreePath(path));
}

void CodeSnapshot::CopySources(const Sources& sources) const {
  const TimePoint deadline = GetMonotonicTime() + kMaxScanDuration;
  std::deque<fs::path> directories(sources.directories.begin(), sources.directories.end());
  std::set<fs::path> scanned_directories;
  std::vector<fs::path> directory_links;
  uint64_t entry_count = 0, copied_size = 0;
  for (; !directories.empty() && entry_count < kMaxScannedEntryCount; directories.pop_front()) {
    const fs::path& directory = directories.front();
    std::error_code error;
    const bool is_first = scanned_directories.empty();
    if (!scanned_directories.insert(directory).second || sources.is_exempt(directory) ||
        (!is_first && (IsInstallation(directory) ||
                       (directory.filename() == "bin" && IsInstallation(directory.parent_path())))))
      continue;
    const uint64_t end_count = entry_count + kMaxScannedDirectorySize;
    for (fs::directory_iterator entry(directory, error), end; entry != end && ++entry_count <= end_count;
         entry.increment(error)) {
      if (GetMonotonicTime() > deadline) return;
      const std::string& path = entry->path().native();
      if (entry->is_directory(error)) {
        if (entry->is_symlink(error)) {
          directory_links.push_back(path);
        } else if (!entry->path().filename().native().starts_with('.')) {
          directories.emplace_back(path);
        }
        continue;
      }
      // Other files are not opened.
      const bool may_be_code = HasScriptExtension(path) ||
                               ClassifyReadFile(path) == ObservedFile::Kind::kModule ||
                               access(path.c_str(), X_OK) == 0;
      const uint64_t size = may_be_code ? entry->file_size(error) : UINT64_MAX;
      if (size <= kMaxScannedCodeSize - copied_size &&
          !sources.is_exempt(fs::weakly_canonical(path, error)) && IsCodeFile(path) && AddFile(path))
        copied_size += size;
    }
  }
  for (const fs::path& link : directory_links) {
    if (std::error_code error; fs::exists(GetTreePath(fs::canonical(link, error)), error)) AddLinks(link);
  }
}

std::string CodeSnapshot::GetOriginalPath(const std::string& path) const {
  return path.starts_with(root_ + '/') ? path.substr(root_.size()) : path;
}

std::string CodeSnapshot::ReadOriginalLink(const std::string& path) const {
  std::error_code error;
  return GetOriginalPath(fs::read_symlink(GetTreePath(path), error));
}

std::vector<std::string> CodeSnapshot::ListOriginals(const std::string& directory) const {
  std::vector<std::string> paths = HostFiles("", 0).ListTree(GetTreePath(directory));
  for (std::string& path : paths) path.insert(0, directory + '/');
  return paths;
}

}  // namespace metacomm
