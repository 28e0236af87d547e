#include "launcher/takeover/file_mirror.h"

#include <sys/stat.h>

#include <algorithm>
#include <future>

#include "base/checksum.h"
#include "base/files/status_file.h"
#include "ensemble/master/requested_steering.h"
#include "launcher/config/job_files.h"
#include "launcher/takeover/master_inputs.h"
#include "wire/directory_layout.h"

namespace metacomm {
namespace {

constexpr size_t kPartSize = size_t{4} << 20;
constexpr double kRemoteStatusRate = 50e3;  // Bytes per second to a holder at another site, uncompressed.
constexpr Duration kRetryInterval = 2s;
// The master's command is last, and its arrival shows that the others have been sent.
constexpr std::array kMirroredFiles = {kTableFile,           kAppendedTableFile,   kLaunchPlanFile,
                                       kMasterStatusFile,    kProcessesFile,       kRunStatusFile,
                                       kStatusHistoryFile,   kMasterVariablesFile, kMasterInputFile,
                                       kMasterInputSizeFile, kMasterCommandFile};

// The log has their digests. The launch plan names the sites that were added.
constexpr std::array kDefiningFiles = {kTableFile, kLaunchPlanFile, kFirstCallFile};

constexpr std::string_view kCallDirectory = "calls";

bool IsCallFile(const std::string& name) { return Path(name).parent_path() == kCallDirectory; }

// The supervisor and `status` must learn of a takeover also on a full disk.
bool IsStatusFile(const std::string& name) { return name == kHolderStateFile || name.ends_with(".json"); }

// Followed in its frame by the bytes of the part.
struct FilePart {
  std::string name;
  bool is_last = false;
  METACOMM_FIELDS(name, is_last)
};

}  // namespace

std::optional<std::pair<std::string, std::string>> ReceiveFilePart(HolderNetwork::Peer& peer,
                                                                   const SharedBytes& frame) {
  ByteReader reader(frame);
  FilePart part;
  ReadValue(reader, frame, part);
  if (std::ranges::count(kMirroredFiles, part.name) == 0 && !IsCallFile(part.name))
    throw Error(ErrorCode::kProtocol, "a holder sent the unknown file " + part.name);
  peer.partial_file += AsText(reader.remaining());
  if (!part.is_last) return std::nullopt;
  return std::pair(part.name, std::exchange(peer.partial_file, {}));
}

FileMirror::FileMirror(EventLoop& loop, Path directory, bool is_origin)
    : loop_(loop), directory_(std::move(directory)), is_origin_(is_origin) {
  // See PrepareHolderDirectory.
  if (!is_origin) received_command_ = ReadFileIfExists(directory_ / kMasterCommandFile).value_or("");
}

void FileMirror::StartScan(bool is_master) {
  if (std::exchange(is_scanning_, true)) return;
  thread_.Submit([this, is_master] {
    RetryFailedWrites();
    ReadChangedFiles(is_master);
    UpdateInventory();
    loop_.Post([this, is_master, inventory = scanned_inventory_] {
      inventory_ = inventory;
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

bool FileMirror::UpdateStamp(const std::string& name, std::map<std::string, uint64_t>& stamps) const {
  struct stat status{};
  if (stat(ResolvePinnedPath(directory_ / name).c_str(), &status) != 0) return false;
  const uint64_t stamp = ComputeChecksum(Serialize(std::array<int64_t, 4>{
      static_cast<int64_t>(status.st_ino), status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec}));
  return std::exchange(stamps[name], stamp) != stamp;
}

void FileMirror::AddVersion(const std::string& name, std::string_view contents) {
  Version version{ComputeChecksum(AsBytes(contents)) | 1, SharedBytes::Copy(AsBytes(contents))};
  const std::lock_guard lock(mutex_);
  scanned_versions_[name] = std::move(version);
}

void FileMirror::ReadChangedFiles(bool is_master) {
  try {
    has_takeover_request_ = GetLogDirectory(directory_).HasTakeoverRequest();
    has_launcher_ = is_origin_ && FindLockHolder(directory_ / kLauncherLock);
    if (!is_master) return;
    std::vector<std::string> names;
    for (const std::string& name : GetPosixFileSystem().ListDirectory(directory_ / kCallDirectory)) {
      if (!IsTemporaryPath(name)) names.push_back(Path(kCallDirectory) / name);
    }
    names.insert(names.end(), kMirroredFiles.begin(), kMirroredFiles.end());
    for (const std::string& name : names) {
      if (UpdateStamp(name)) AddVersion(name, ReadFile(directory_ / name));
    }
  } catch (const Error&) {
    stamps_.clear();
  }
}

void FileMirror::UpdateInventory() {
  try {
    for (const char* name : kDefiningFiles) {
      if (UpdateStamp(name, inventory_stamps_)) {
        scanned_inventory_.file_digests[name] = ComputeChecksum(AsBytes(ReadFile(directory_ / name)));
      } else if (access(ResolvePinnedPath(directory_ / name).c_str(), F_OK) != 0 && errno == ENOENT) {
        scanned_inventory_.file_digests.erase(name);
      }
    }
    scanned_inventory_.has_log = GetLogDirectory(directory_).OpenCommitFile(OpenMode::kRead) != nullptr;
    if (UpdateStamp(Path(kResultLogDirectory) / "steering", inventory_stamps_))
      scanned_inventory_.steering = GetLogDirectory(directory_).ReadCommittedSteering();
  } catch (const Error&) {
    inventory_stamps_.clear();
  }
}

size_t FileMirror::SendFile(HolderNetwork::Peer& peer, const std::string& name) {
  const auto entry = versions_.find(name);
  if (entry == versions_.end()) return 0;
  const SharedBytes& contents = entry->second.contents;
  const uint64_t checksum = entry->second.checksum;
  if (std::exchange(peer.sent_checksums[name], checksum) == checksum) return 0;
  for (size_t offset = 0; offset <= contents.size(); offset += kPartSize) {
    const size_t size = std::min(kPartSize, contents.size() - offset);
    peer.connection->Send(FrameType::kMirroredFile, Serialize(FilePart{name, size < kPartSize}),
                          contents.Slice(offset, size));
  }
  return contents.size();
}

void FileMirror::SendFiles(HolderNetwork::Peer& peer, bool is_master) {
  // The receiver accepts files only from the holder that it takes for the master's.
  if (!is_master || (peer.report && peer.report->IsMaster())) return peer.sent_checksums.clear();
  if (!has_scanned_as_master_ || peer.connection->GetQueuedSize() > kPartSize) return;
  for (const auto& [name, version] : versions_) {
    if (IsCallFile(name)) SendFile(peer, name);
  }
  const TimePoint now = GetMonotonicTime();
  const bool is_status_due = !peer.is_at_other_site || now >= peer.next_status_time;
  size_t status_size = 0;
  for (const std::string name : kMirroredFiles) {
    // A master at another site has that site's environment.
    if (peer.is_at_other_site && name == kMasterVariablesFile) continue;
    const bool is_status = IsStatusFile(name) || name == kStatusHistoryFile;
    if (is_status && !is_status_due) continue;
    const size_t size = SendFile(peer, name);
    if (is_status) status_size += size;
  }
  if (status_size > 0)
    peer.next_status_time = now + 1s + FromSeconds(static_cast<double>(status_size) / kRemoteStatusRate);
}

void FileMirror::HandleFrame(HolderNetwork::Peer& peer, const SharedBytes& frame, bool is_from_master) {
  auto file = ReceiveFilePart(peer, frame);
  if (!file || !is_from_master) return;
  const auto& [name, contents] = *file;
  if (name != kMasterCommandFile) return WriteFile(name, std::move(file->second));
  thread_.Submit([this, contents] {
    StoreFile(kMasterCommandFile, contents);
    loop_.Post([this, contents] { received_command_ = contents; });
  });
}

void FileMirror::RunTask(std::function<void()> task, std::function<void()> on_success) {
  thread_.Submit([this, task = std::move(task), on_success = std::move(on_success)] {
    try {
      task();
      loop_.Post(on_success);
    } catch (const std::exception& error) {
      LogMessage(error.what());
    }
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

void FileMirror::StoreFile(const std::string& name, const std::string& contents) {
  const bool is_input = name == kAppendedTableFile || name == kTableFile || IsCallFile(name);
  try {
    if (IsCallFile(name)) GetPosixFileSystem().CreateDirectories(directory_ / kCallDirectory);
    // The table has the contents of input files, whose permissions only the origin knows.
    struct stat status{};
    const bool is_private_table = name == kTableFile && (stat((directory_ / name).c_str(), &status) != 0 ||
                                                         (status.st_mode & S_IROTH) == 0);
    if (IsStatusFile(name)) {
      StoreStatusFile(directory_ / name, contents, false);
    } else if (!IsCallFile(name) || ReadFileIfExists(directory_ / name) != contents) {
      // A script at the origin compares its call again whenever the file is replaced.
      ReplaceFile(
          directory_ / name, contents,
          {.is_durable = is_input,
           .is_private = name.starts_with("run/") || name.ends_with(".function") || is_private_table});
    }
    failed_writes_.erase(name);
    if (name == kAppendedTableFile) has_new_appended_table_ = true;
  } catch (const std::exception& error) {
    failed_writes_[name] = contents;
    if (IsStatusFile(name)) return;
    const std::lock_guard lock(mutex_);
    store_error_ = name + " could not be stored: " + error.what();
  }
}

void FileMirror::RetryFailedWrites() {
  if (GetMonotonicTime() < next_retry_time_) return;
  for (const auto& [name, contents] : std::exchange(failed_writes_, {})) StoreFile(name, contents);
  next_retry_time_ = GetMonotonicTime() + kRetryInterval;
  const std::lock_guard lock(mutex_);
  if (std::ranges::all_of(failed_writes_, [](const auto& write) { return IsStatusFile(write.first); }))
    store_error_.clear();
}

std::string FileMirror::GetStoreError() {
  const std::lock_guard lock(mutex_);
  return store_error_;
}

}  // namespace metacomm
