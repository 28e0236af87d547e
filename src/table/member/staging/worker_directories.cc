#include "table/member/staging/worker_directories.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <random>
#include <set>

#include "base/error.h"
#include "base/files/pinned_directory.h"
#include "base/files/process_lock.h"
#include "table/input/text.h"
#include "table/member/staging/checked_file.h"

namespace metacomm {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kScratchName = "member";

// A worker's directory is named by this prefix, its process id, "-" and a suffix. That is GetNamespaceKey,
// "-" and a random number. Other hosts, containers and users may share the parent directory.
std::string GetDirectoryPrefix() { return fmt::format("metacomm-{}@{}.", geteuid(), GetHostName()); }

// The subdirectory kUsersName of a shared directory has an entry with the name of each worker that keeps it.
constexpr std::string_view kUsersName = "workers";
std::string GetSharedPrefix() { return GetDirectoryPrefix() + "shared."; }

std::string GetNamespaceKey() {
  struct stat status{};
  stat("/proc/self/ns/pid", &status);
  return fmt::format("{:x}", status.st_ino);
}

void RemoveAbandonedDirectories(const fs::path& root) {
  const std::string prefix = GetDirectoryPrefix(), namespace_key = GetNamespaceKey();
  std::error_code is_missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(root, is_missing)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(prefix)) continue;
    const std::vector<std::string_view> parts = SplitText(std::string_view(name).substr(prefix.size()), '-');
    const auto pid = ParseNumber<pid_t>(parts[0]);
    struct stat status{};
    if (parts.size() == 3 && parts[1] == namespace_key && pid > 0 && kill(*pid, 0) != 0 && errno == ESRCH &&
        lstat(entry.path().c_str(), &status) == 0 && status.st_uid == geteuid())
      RemoveDirectoryTree(entry.path());
  }
}

// A batch job may inherit a TMPDIR that exists only on the host that submitted it.
fs::path GetTemporaryRoot() {
  const char* path = std::getenv("TMPDIR");
  return path != nullptr && access(path, W_OK) == 0 ? fs::absolute(path) : "/tmp";
}

// Removes the entries other than `kept_name`. Returns false unless the directory is then as it was created.
bool ClearDirectory(const std::string& path, std::string_view kept_name) {
  std::error_code error;
  const fs::file_status status = fs::symlink_status(path, error);
  if (!fs::is_directory(status) || (status.permissions() & fs::perms::all) != fs::perms::owner_all)
    return false;
  for (fs::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    if (entry->path().filename() != kept_name && unlink(entry->path().c_str()) != 0 &&
        !RemoveDirectoryTree(entry->path()))
      return false;
  }
  return !error;
}

}  // namespace

WorkerDirectories::WorkerDirectories(const fs::path& scratch_root) : unused_time_{time(nullptr) - 60, 0} {
  const fs::path temporary_root = GetTemporaryRoot();
  RemoveAbandonedDirectories(scratch_root);
  RemoveAbandonedDirectories(temporary_root);
  const std::string name =
      fmt::format("{}{}-{}-{:x}", GetDirectoryPrefix(), getpid(), GetNamespaceKey(), std::random_device()());
  private_path_ = scratch_root / name;
  scratch_path_ = scratch_root / name / kScratchName;
  temporary_path_ = temporary_root_ = temporary_root / (name + "t");
  ReleaseSharedDirectories();
}

// A worker that has run no member may have no reaper to do this.
WorkerDirectories::~WorkerDirectories() {
  try {
    RemoveAll();
    ReleaseSharedDirectories();
  } catch (const std::exception& error) {
    LogMessage(error.what());
  }
}

bool WorkerDirectories::IsUnused(const std::string& path) const {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 && status.st_mtim.tv_sec == unused_time_.tv_sec &&
         (status.st_mode & ACCESSPERMS) == S_IRWXU;
}

bool WorkerDirectories::MarkUnused(const std::string& path) const {
  const timespec times[] = {unused_time_, unused_time_};
  return utimensat(AT_FDCWD, path.c_str(), times, 0) == 0;
}

void WorkerDirectories::PrepareAttempt() {
  if (std::exchange(is_prepared_, false)) return;
  retained_tree_.ForgetEntries();
  RemoveAll();
  // Not in place of an output directory that was removed.
  fs::create_directories(ResolvePinnedPath(fs::path(private_path_).parent_path()));
  for (const std::string& path : std::set{private_path_, scratch_path_, temporary_root_, temporary_path_}) {
    if (mkdir(path.c_str(), S_IRWXU) != 0) ThrowSystemError("create the directory " + path);
  }
  for (const std::string* path : {&private_path_, &scratch_path_, &temporary_path_}) MarkUnused(*path);
}

void WorkerDirectories::MarkStaged() { has_staged_files_ = MarkUnused(scratch_path_); }

std::vector<std::string> WorkerDirectories::ListUsedPaths() const {
  std::vector<std::string> paths;
  if (!IsUnused(scratch_path_) || !IsUnused(private_path_)) paths.push_back(private_path_);
  if (!IsUnused(temporary_path_)) paths.push_back(temporary_path_);
  return paths;
}

// The directories are reused, because removing and creating them takes several journalled operations.
void WorkerDirectories::ClearAttempt(bool retains_files) {
  const auto clear = [&](const std::string& path, std::string_view kept_name, bool has_files) {
    return (!has_files && IsUnused(path)) || (ClearDirectory(path, kept_name) && MarkUnused(path));
  };
  const bool has_staged_files = std::exchange(has_staged_files_, false);
  is_prepared_ = clear(private_path_, fs::path(scratch_path_).filename().native(), false) &&
                 (retained_tree_.is_in_use() ? retains_files && retained_tree_.RemoveOtherEntries()
                                             : clear(scratch_path_, {}, has_staged_files)) &&
                 clear(temporary_path_, {}, false);
  if (is_prepared_) return;
  retained_tree_.ForgetEntries();
  RemoveAll();
}

void WorkerDirectories::RenewPaths() {
  retained_tree_.ForgetEntries();
  RemoveAll();
  is_prepared_ = false;
  scratch_path_ = fmt::format("{}/{}{}", private_path_, kScratchName, ++renewal_count_);
  temporary_path_ = fmt::format("{}/{}", temporary_root_, renewal_count_);
}

void WorkerDirectories::RemoveAll() const {
  RemoveDirectoryTree(private_path_);
  RemoveDirectoryTree(temporary_root_);
}

std::string WorkerDirectories::GetSharedPath(uint64_t key) const {
  return fs::path(private_path_).replace_filename(fmt::format("{}{:016x}", GetSharedPrefix(), key));
}

void WorkerDirectories::AcquireSharedDirectory(uint64_t key) const {
  const fs::path path = GetSharedPath(key);
  mkdir(path.c_str(), S_IRWXU);
  fs::create_directories(path / kUsersName / fs::path(private_path_).filename());
  // This fails for another user's directory.
  fs::permissions(path, fs::perms::owner_all);
}

size_t WorkerDirectories::CountSharedDirectories() const {
  return std::ranges::count_if(
      fs::directory_iterator(fs::path(private_path_).parent_path()), [](const fs::directory_entry& entry) {
        const std::string name = entry.path().filename();
        return name.starts_with("metacomm-") && name.find(".shared.") != std::string::npos;
      });
}

void WorkerDirectories::ReleaseSharedDirectories() const {
  const fs::path private_path = private_path_;
  const std::string prefix = GetSharedPrefix();
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(private_path.parent_path(), error)) {
    if (!entry.path().filename().native().starts_with(prefix) || entry.is_symlink(error)) continue;
    const fs::path users_path = entry.path() / kUsersName;
    fs::remove(users_path / private_path.filename(), error);
    RemoveAbandonedDirectories(users_path);
    // A worker may be killed at any step. RemoveAbandonedDirectories finds the new name, which also leaves
    // the old one to a worker that starts meanwhile.
    const std::string removed_path = private_path_ + 's';
    if ((rmdir(users_path.c_str()) == 0 || errno == ENOENT) &&
        rename(entry.path().c_str(), removed_path.c_str()) == 0)
      RemoveDirectoryTree(removed_path);
  }
}

}  // namespace metacomm
