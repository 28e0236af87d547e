#include "launcher/takeover/file_mirror.h"

#include <sys/stat.h>

#include <algorithm>
#include <future>
#include <iterator>
#include <set>
#include <sstream>

#include "base/checksum.h"
#include "launcher/config/job_files.h"
#include "launcher/config/layout.h"

namespace metacomm {
namespace {

constexpr size_t kPartSize = size_t{4} << 20;
// The master's command is last, and its arrival shows that the others have been sent.
constexpr std::array kMirroredFiles = {kControlFile,       kTableFile,        kLaunchPlanFile,
                                       kMasterStatusFile,  kProcessesFile,    kRunStatusFile,
                                       kStatusHistoryFile, kMasterCommandFile};

// As a file, it has the names of the calls, each followed by a newline.
constexpr std::string_view kCallDirectory = "calls";

bool IsCallFile(const std::string& name) { return Path(name).parent_path() == kCallDirectory; }

std::set<std::string> ParseCallNames(std::string_view text) {
  std::istringstream lines{std::string(text)};
  return {std::istream_iterator<std::string>(lines), {}};
}

// Followed in its frame by the bytes of the part.
struct FilePart {
  std::string name;
  bool is_last = false;
  METACOMM_FIELDS(name, is_last)
};

// An acceptance of changes belongs to one launch at the origin, and so stays where it is.
void MergeControlFile(const Path& directory, const std::string& contents) {
  constexpr const char* kAcceptanceKey = "acceptance_id";
  Json control = Json::parse(contents);
  const auto is_later = [&](const Json& stored) {
    return control.value(kControlEditTimeKey, uint64_t{0}) > stored.value(kControlEditTimeKey, uint64_t{0});
  };
  if (!is_later(ReadJsonFile(directory / kControlFile))) return;
  const std::unique_ptr<ProcessLock> lock = LockControlFile(directory);
  const Json stored = ReadJsonFile(directory / kControlFile);
  control.erase(kAcceptanceKey);
  if (stored.contains(kAcceptanceKey)) control[kAcceptanceKey] = stored[kAcceptanceKey];
  if (is_later(stored)) ReplaceFile(directory / kControlFile, FormatJson(control));
}

}  // namespace

std::optional<std::pair<std::string, std::string>> ReceiveFilePart(HolderNetwork::Peer& peer,
                                                                   const SharedBytes& frame) {
  ByteReader reader(frame);
  FilePart part;
  ReadValue(reader, frame, part);
  if (std::ranges::count(kMirroredFiles, part.name) == 0 && part.name != kCallDirectory &&
      !IsCallFile(part.name))
    throw Error(ErrorCode::kProtocol, "a holder sent the unknown file " + part.name);
  peer.partial_file += AsText(reader.remaining());
  if (!part.is_last) return std::nullopt;
  return std::pair(part.name, std::exchange(peer.partial_file, {}));
}

void FileMirror::StartScan(bool is_master) {
  if (std::exchange(is_scanning_, true)) return;
  thread_.Submit([this, is_master] {
    ReadChangedFiles(is_master);
    loop_.Post([this, is_master] {
      is_scanning_ = false;
      TakeScannedFiles(is_master);
    });
  });
}

void FileMirror::ScanNow() {
  const auto task = std::make_shared<std::packaged_task<void()>>([this] { ReadChangedFiles(true); });
  const std::future<void> completion = task->get_future();
  thread_.Submit([task] { (*task)(); });
  if (completion.wait_for(1s) == std::future_status::ready) TakeScannedFiles(true);
}

void FileMirror::TakeScannedFiles(bool is_master) {
  const std::lock_guard lock(mutex_);
  for (auto& [name, version] : std::exchange(scanned_versions_, {})) versions_[name] = std::move(version);
  has_scanned_as_master_ = is_master;
}

bool FileMirror::UpdateStamp(const std::string& name) {
  struct stat status{};
  if (stat(ResolvePinnedPath(directory_ / name).c_str(), &status) != 0) return false;
  const uint64_t stamp = ComputeChecksum(Serialize(std::array<int64_t, 4>{
      static_cast<int64_t>(status.st_ino), status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec}));
  // A change within the resolution of the file system's clock keeps a directory's stamp.
  const bool is_recent = S_ISDIR(status.st_mode) && time(nullptr) - status.st_mtim.tv_sec < 3;
  return std::exchange(stamps_[name], stamp) != stamp || is_recent;
}

void FileMirror::AddVersion(const std::string& name, std::string_view contents) {
  Version version{ComputeChecksum(AsBytes(contents)) | 1, SharedBytes::Copy(AsBytes(contents))};
  const std::lock_guard lock(mutex_);
  scanned_versions_[name] = std::move(version);
}

void FileMirror::ReadChangedFiles(bool is_master) {
  try {
    if (is_origin_ && UpdateStamp(std::string(kCallDirectory))) {
      std::string names;
      for (const std::string& name : GetPosixFileSystem().ListDirectory(directory_ / kCallDirectory)) {
        if (IsTemporaryPath(name)) continue;
        const std::string path = Path(kCallDirectory) / name;
        if (UpdateStamp(path)) AddVersion(path, ReadFile(directory_ / path));
        names += name + "\n";
      }
      AddVersion(std::string(kCallDirectory), names);
    }
    for (const std::string name : kMirroredFiles) {
      if ((is_master || name == kControlFile) && UpdateStamp(name))
        AddVersion(name, ReadFile(directory_ / name));
    }
  } catch (const Error&) {
    stamps_.clear();
  }
}

void FileMirror::SendFiles(HolderNetwork::Peer& peer, bool is_master) {
  if (peer.connection->GetQueuedSize() > kPartSize) return;
  const auto send_file = [&](const std::string& name) {
    const auto entry = versions_.find(name);
    if (entry == versions_.end()) return;
    const auto& [checksum, contents] = entry->second;
    if (std::exchange(peer.sent_checksums[name], checksum) == checksum) return;
    for (size_t offset = 0; offset <= contents.size(); offset += kPartSize) {
      const size_t size = std::min(kPartSize, contents.size() - offset);
      peer.connection->Send(FrameType::kMirroredFile, Serialize(FilePart{name, size < kPartSize}),
                            contents.Slice(offset, size));
    }
  };
  if (const auto listing = versions_.find(std::string(kCallDirectory)); listing != versions_.end()) {
    const std::set<std::string> names = ParseCallNames(AsText(listing->second.contents));
    for (auto call = std::next(listing); call != versions_.end() && IsCallFile(call->first); ++call) {
      if (names.contains(Path(call->first).filename())) {
        send_file(call->first);
      } else {
        peer.sent_checksums.erase(call->first);
      }
    }
    send_file(listing->first);
  }
  for (const std::string name : kMirroredFiles) {
    if ((is_master && has_scanned_as_master_) || name == kControlFile) {
      send_file(name);
    } else {
      peer.sent_checksums.erase(name);
    }
  }
}

void FileMirror::RemoveUnlistedCalls(const std::string& names) const {
  const std::set<std::string> listed_names = ParseCallNames(names);
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(directory_ / kCallDirectory, ignored)) {
    if (!listed_names.contains(entry.path().filename())) std::filesystem::remove(entry, ignored);
  }
}

void FileMirror::HandleFrame(HolderNetwork::Peer& peer, const SharedBytes& frame, bool is_from_master) {
  auto file = ReceiveFilePart(peer, frame);
  if (!file) return;
  const auto& [name, contents] = *file;
  if (name == kControlFile) return thread_.Submit([this, contents] { StoreFile(kControlFile, contents); });
  if (IsCallFile(name)) return WriteFile(name, std::move(file->second));
  // A master that runs the script itself writes calls that the origin lacks.
  if (name == kCallDirectory && !has_scanned_as_master_)
    thread_.Submit([this, contents] { RemoveUnlistedCalls(contents); });
  if (!is_from_master || name == kCallDirectory) return;
  if (name != kMasterCommandFile) return WriteFile(name, std::move(file->second));
  thread_.Submit([this, contents] {
    StoreFile(kMasterCommandFile, contents);
    loop_.Post([this, contents] { received_command_ = contents; });
  });
}

void FileMirror::WriteFile(const std::string& name, std::string contents) {
  const std::lock_guard lock(mutex_);
  if (!queued_writes_.insert_or_assign(name, std::move(contents)).second) return;
  thread_.Submit([this, name] {
    std::unique_lock lock(mutex_);
    const auto write = queued_writes_.extract(name);
    lock.unlock();
    StoreFile(name, write.mapped());
  });
}

void FileMirror::StoreFile(const std::string& name, const std::string& contents) const {
  try {
    if (name == kControlFile) return MergeControlFile(directory_, contents);
    if (IsCallFile(name)) GetPosixFileSystem().CreateDirectories(directory_ / kCallDirectory);
    ReplaceFile(
        directory_ / name, contents,
        {.is_durable = name == kTableFile || IsCallFile(name), .is_private = name.starts_with("run/")});
  } catch (const std::exception& error) {
    if (name == kTableFile || name == kControlFile) LogMessage(error.what());
  }
}

}  // namespace metacomm
