#include "ensemble/observer/seen_files.h"

#include <fcntl.h>

#include <ctime>
#include <filesystem>
#include <thread>
#include <utility>

#include "base/checksum.h"
#include "ensemble/observer/host_files.h"

namespace metacomm {
namespace {

constexpr size_t kMaxSeenPathCount = 500'000;  // About 100 MB.
constexpr size_t kPathsPerYield = 256;
constexpr Duration kMaxClockTick = 10ms;

// File times advance in ticks, so a second write within one tick would leave the stamp as it is.
void WaitForNextTick(Duration change_time) {
  for (timespec now{}; clock_gettime(CLOCK_REALTIME_COARSE, &now) == 0; std::this_thread::sleep_for(500us)) {
    const Duration remaining_time = change_time - (now.tv_sec * 1s + now.tv_nsec * 1ns);
    if (remaining_time < 0s || remaining_time > kMaxClockTick) return;
  }
}

}  // namespace

uint64_t SeenFiles::ReadStamp(const Key& key) {
  const FileState file = ReadFileState(key.first, true);
  if (file.type == FileState::Type::kMissing) return 0;
  if (key.second == Use::kStatus) {
    std::error_code is_no_link;
    const std::string target = std::filesystem::read_symlink(key.first, is_no_link);
    return ComputeChecksum(AsBytes(target), file.type == FileState::Type::kRegular ? file.stamp : 1);
  }
  return key.second == Use::kTest || file.type == FileState::Type::kOther ? 1 : file.stamp;
}

void SeenFiles::AddKey(Key key, bool may_precede_write) {
  if (written_paths_.contains(key.first)) {
    stamps_.try_emplace(key);
    provisional_keys_.insert(std::move(key));
  } else if (stamps_.size() >= kMaxSeenPathCount) {
    is_full_ = true;
  } else if (!stamps_.contains(key)) {
    const bool is_own = FindWrittenPath(key.first) != nullptr;
    if (key.second == Use::kRead && !is_own) WaitForNextTick(ReadFileState(key.first, true).change_time);
    const uint64_t stamp = stamps_[key] = ReadStamp(key);
    if (may_precede_write || stamp == 0 || is_own) provisional_keys_.insert(std::move(key));
  } else if (!may_precede_write && stamps_.at(key) != 0 && FindWrittenPath(key.first) == nullptr) {
    provisional_keys_.erase(key);
  }
}

void SeenFiles::OpenFile(const std::string& path, int flags) {
  if ((flags & O_PATH) != 0 || (flags & O_TMPFILE) == O_TMPFILE) return AddKey({path, Use::kTest}, true);
  if ((flags & O_TRUNC) != 0 || ((flags & O_CREAT) != 0 && ReadStamp({path, Use::kTest}) == 0))
    written_paths_.insert(path);
  // A log that the rank tests and then appends to would otherwise differ at each call.
  if ((flags & O_ACCMODE) != O_RDONLY && stamps_.erase({path, Use::kStatus}) != 0) {
    provisional_keys_.erase({path, Use::kStatus});
    AddKey({path, Use::kTest}, true);
  }
  // HDF5 opens an existing file for both before it truncates that.
  if ((flags & O_ACCMODE) != O_WRONLY) AddKey({path, Use::kRead}, (flags & O_ACCMODE) == O_RDWR);
}

void SeenFiles::RecordCall(Operation operation, const std::string& path, int flags) {
  // A Python file may be a model's parameter file.
  const bool is_library = ClassifyReadFile(path) == ObservedFile::Kind::kModule && !path.ends_with(".py");
  if (!path.starts_with('/') || is_library || path.find("/lib/python") != std::string::npos ||
      is_exempt_(path))
    return;
  switch (operation) {
    case Operation::kOpen:
    case Operation::kOpenWithStructure:
      return OpenFile(path, flags);
    case Operation::kExecute:
      return OpenFile(path, O_RDONLY);
    case Operation::kReadStatus:
    case Operation::kReadLink:
      return AddKey({path, Use::kStatus}, true);
    case Operation::kCreateDirectory:
    case Operation::kSymbolicLink:
    case Operation::kLink:
      if (ReadStamp({path, Use::kTest}) != 0) return;
      [[fallthrough]];
    case Operation::kRename:
    case Operation::kTruncate:
      written_paths_.insert(path);
      return;
    default:
      return;
  }
}

const std::string* SeenFiles::FindWrittenPath(std::string path) const {
  for (size_t size = path.size(); size != std::string::npos; size = path.rfind('/')) {
    path.resize(size);
    if (const auto written = written_paths_.find(path); written != written_paths_.end()) return &*written;
  }
  return nullptr;
}

void SeenFiles::EndAttempt() {
  for (const Key& key : std::exchange(provisional_keys_, {})) {
    const std::string* written_path = FindWrittenPath(key.first);
    if (written_path == nullptr) continue;
    if (ReadStamp({*written_path, Use::kTest}) == 0) {
      stamps_.erase(key);
    } else {
      stamps_[key] = ReadStamp(key);
    }
  }
  written_paths_.clear();
}

bool SeenFiles::HasChangedPath(const std::function<void()>& yield) const {
  if (is_full_) return true;
  for (size_t index = 0; const auto& [key, stamp] : stamps_) {
    if (ReadStamp(key) != stamp) return true;
    if (++index % kPathsPerYield == 0) yield();
  }
  return false;
}

}  // namespace metacomm
