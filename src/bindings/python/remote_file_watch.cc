#include "bindings/python/remote_file_watch.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "base/system/old_kernel.h"

namespace metacomm::python {
namespace {

constexpr Duration kWorkerReplacementTime = 500ms;
constexpr Duration kFileClockTick = 10ms;
// The master uses far fewer, but omits those of the build.
constexpr size_t kMaxOriginDirectoryCount = 1024;

bool HasPath(const std::string& path) { return ReadFileState(path, true).type != FileState::Type::kMissing; }

// A second write within one tick would leave the stamp as it is, so a recent file gets one that differs.
uint64_t ReadInitialStamp(const std::string& path) {
  const FileState file = ReadFileState(path, true);
  const Duration age = std::chrono::system_clock::now().time_since_epoch() - file.change_time;
  return std::chrono::abs(age) < kFileClockTick ? ~file.stamp : file.stamp;
}

}  // namespace

void RemoteFileWatch::WatchDataFile(const std::string& path) {
  is_full_ |= data_stamps_.size() >= kMaxComparedPathCount;
  if (!is_full_ && !data_stamps_.contains(path)) data_stamps_[path] = ReadInitialStamp(path);
}

bool RemoteFileWatch::WatchSubstitutes(const std::string& missing_path,
                                       const std::filesystem::path& directory) {
  bool has_substitute = false;
  for (size_t slash = 0; slash != std::string::npos; slash = missing_path.find('/', slash + 1)) {
    const std::string path = directory / missing_path.substr(slash + 1);
    if (!HasPath(path)) continue;
    WatchDataFile(path);
    has_substitute = true;
  }
  return has_substitute;
}

void RemoteFileWatch::AddOriginDirectories(const LoggedObservation& record) {
  for (const ObservedFile& file : record.files) {
    if (file.kind != ObservedFile::Kind::kData) continue;
    for (auto directory = (working_directory_ / file.path).parent_path();
         directory.has_relative_path() && origin_directories_.size() < kMaxOriginDirectoryCount &&
         origin_directories_.insert(directory).second;
         directory = directory.parent_path()) {
      for (const std::string& path : missing_paths_)
        may_have_missed_change_ |= WatchSubstitutes(path, directory);
    }
  }
}

void RemoteFileWatch::AddRecord(const LoggedObservation& record) {
  if (record.is_origin_site) return AddOriginDirectories(record);
  for (const ObservedFile& file : record.files) {
    const std::string path = working_directory_ / file.GetFilePath();
    if (file.kind == ObservedFile::Kind::kData && !data_stamps_.contains(path)) {
      WatchDataFile(path);
      if (is_full_ || HasPath(path)) continue;
      missing_paths_.insert(path);
      for (const std::filesystem::path& directory : origin_directories_) WatchSubstitutes(path, directory);
    } else if (file.kind == ObservedFile::Kind::kTestedPath && !file.IsOwnPath() &&
               path_existences_.size() < kMaxComparedPathCount && !path_existences_.contains(path)) {
      path_existences_[path] = HasPath(path);
    }
  }
}

bool RemoteFileWatch::HasChangedFile() const {
  return is_full_ || std::ranges::any_of(data_stamps_, [](const auto& entry) {
           return ReadFileState(entry.first, true).stamp != entry.second;
         });
}

uint64_t RemoteFileWatch::UpdateVersionId() {
  bool is_outdated = std::exchange(may_have_missed_change_, false);
  if (data_stamps_.empty() && path_existences_.empty()) return version_id_;
  const TimePoint start_time = GetMonotonicTime();
  // New workers have no files to check, and have to repeat at most the work of the present ones.
  is_outdated = is_outdated || 2 * check_time_ > start_time - version_time_ + kWorkerReplacementTime ||
                HasChangedFile();
  check_time_ += GetMonotonicTime() - start_time;
  for (auto& [path, exists] : path_existences_) {
    const bool has_existed = std::exchange(exists, HasPath(path));
    is_outdated |= exists != has_existed;
  }
  if (!is_outdated) return version_id_;
  data_stamps_.clear();
  missing_paths_.clear();
  is_full_ = false;
  version_time_ = start_time;
  check_time_ = {};
  Bytes random_bytes(sizeof version_id_);
  FillRandomBytes(random_bytes);
  return version_id_ = ComputeChecksum(random_bytes);
}

}  // namespace metacomm::python
