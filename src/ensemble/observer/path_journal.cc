#include "ensemble/observer/path_journal.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/files/file_system.h"
#include "base/system/file_descriptor.h"
#include "ensemble/observer/observed_files.h"

namespace metacomm {
namespace {

// A lookup reads one file: 31 kB for each million paths.
constexpr uint64_t kJournalFileCount = 256;
constexpr size_t kMaxCachedJournalEntryCount = 50'000;

// In the same byte order on every host.
Bytes EncodeJournalKey(uint64_t key) {
  ByteWriter writer;
  writer.WriteFixed(key);
  return {writer.bytes().begin(), writer.bytes().end()};
}

std::string GetJournalFilePath(const std::string& directory, uint64_t key) {
  return fmt::format("{}/{:02x}", directory, key % kJournalFileCount);
}

// A torn write may have shifted the later keys, so this searches at every offset.
bool JournalFileContains(const std::string& path, ByteView key) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return false;
  std::string contents;
  std::array<char, 1 << 16> buffer;
  for (ssize_t size = 0; (size = read(file.get(), buffer.data(), buffer.size())) > 0;)
    contents.append(buffer.data(), size);
  return contents.find(AsText(key)) != std::string::npos;
}

// Returns false for lack of space.
bool AppendJournalKey(const std::string& directory, uint64_t key) {
  const auto open_file = [file_path = GetJournalFilePath(directory, key)] {
    return FileDescriptor(open(file_path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600));
  };
  const auto is_full = [] { return errno == ENOSPC || errno == EDQUOT; };
  FileDescriptor file = open_file();
  if (!file) {
    mkdir(GetParentDirectory(directory).c_str(), 0700);
    if (mkdir(directory.c_str(), 0700) != 0 && is_full()) return false;
    file = open_file();
  }
  if (!file) return !is_full();
  const Bytes bytes = EncodeJournalKey(key);
  const ssize_t size = write(file.get(), bytes.data(), bytes.size());
  return size < 0 ? !is_full() : std::cmp_equal(size, bytes.size());
}

}  // namespace

std::vector<std::string> PathJournal::ListDirectories(const std::string& path, bool is_shared, bool creates) {
  std::vector<std::string> directories;
  if (!table_directory_.empty())
    directories.push_back(fmt::format("{}/paths-{:x}", table_directory_, run_id_));
  if (!is_shared) return directories;
  if (const std::string& directory = fence_directories_.FindDirectory(path, creates); !directory.empty())
    directories.push_back(directory + "/paths");
  return directories;
}

void PathJournal::AppendPath(const std::string& path, bool is_shared) {
  const uint64_t key = ComputePathKey(path);
  if (appended_keys_.size() >= kMaxCachedJournalEntryCount) appended_keys_.clear();
  if (!appended_keys_.insert(key + (is_shared ? 1 : 0)).second) return;
  for (const std::string& directory : ListDirectories(path, is_shared, true)) {
    if (!AppendJournalKey(directory, key) && failed_appends_.size() < kMaxCachedJournalEntryCount)
      failed_appends_.emplace(key, directory);
  }
}

void PathJournal::RepeatFailedAppends() {
  while (!failed_appends_.empty() &&
         AppendJournalKey(failed_appends_.begin()->second, failed_appends_.begin()->first))
    failed_appends_.erase(failed_appends_.begin());
}

bool PathJournal::ContainsPath(const std::string& path, bool is_shared) {
  const uint64_t key = ComputePathKey(path);
  return std::ranges::any_of(ListDirectories(path, is_shared, false), [&](const std::string& directory) {
    return failed_appends_.contains({key, directory}) ||
           JournalFileContains(GetJournalFilePath(directory, key), EncodeJournalKey(key));
  });
}

}  // namespace metacomm
