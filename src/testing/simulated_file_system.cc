#include "testing/simulated_file_system.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/checksum.h"
#include "base/range_set.h"

namespace metacomm {
namespace {

// Far below a real sector, so that small files tear too.
constexpr uint64_t kBlockSize = 64;

std::string_view GetDirectoryOf(std::string_view path) { return path.substr(0, path.rfind('/')); }

}  // namespace

struct SimulatedFileSystem::Inode {
  Bytes contents;
  Bytes durable_contents;
  RangeSet unsynced_bytes;
  uint64_t truncated_size = UINT64_MAX;  // The smallest size since the last sync.
  uint64_t identity = 0;
  const void* lock_owner = nullptr;

  void WriteBack(uint64_t begin, uint64_t end) {
    std::copy(contents.begin() + begin, contents.begin() + end, durable_contents.begin() + begin);
  }
};

class SimulatedFileSystem::OpenedFile : public File {
 public:
  OpenedFile(SimulatedFileSystem& file_system, std::shared_ptr<Inode> inode, std::string path)
      : file_system_(file_system), inode_(std::move(inode)), path_(std::move(path)) {}
  ~OpenedFile() override {
    if (inode_->lock_owner == this) inode_->lock_owner = nullptr;
  }

  size_t Read(uint64_t offset, std::span<uint8_t> buffer) override {
    if (offset >= GetSize()) return 0;
    const size_t size = std::min<uint64_t>(buffer.size(), GetSize() - offset);
    std::copy_n(inode_->contents.begin() + offset, size, buffer.begin());
    file_system_.read_size_ += size;
    return size;
  }

  void WriteParts(uint64_t offset, std::span<const ByteView> parts) override {
    Bytes bytes;
    for (const ByteView part : parts) bytes.insert(bytes.end(), part.begin(), part.end());
    const uint64_t growth = std::max(offset + bytes.size(), GetSize()) - GetSize();
    const bool is_full = growth > 0 && file_system_.capacity_ != UINT64_MAX &&
                         file_system_.GetUsedSize() + growth > file_system_.capacity_;
    const bool is_failing = is_full || file_system_.IsNextOperationFailing();
    if (is_failing) bytes.resize(file_system_.random_() % (bytes.size() + 1) / 2);
    if (!bytes.empty()) {
      if (offset + bytes.size() > GetSize()) inode_->contents.resize(offset + bytes.size());
      std::copy(bytes.begin(), bytes.end(), inode_->contents.begin() + offset);
      inode_->unsynced_bytes.Insert(offset, offset + bytes.size());
    }
    if (is_failing) {
      throw Error(is_full ? ErrorCode::kDiskFull : ErrorCode::kSystem,
                  "write " + path_ + (is_full ? ": No space left on device" : ": Input/output error"));
    }
  }

  void Sync() override {
    const RangeSet unsynced_bytes = std::exchange(inode_->unsynced_bytes, {});
    file_system_.StartOperation("sync " + path_);
    Bytes& durable_contents = inode_->durable_contents;
    durable_contents.resize(std::min<uint64_t>(durable_contents.size(), inode_->truncated_size));
    durable_contents.resize(GetSize());
    inode_->truncated_size = UINT64_MAX;
    for (const auto& [begin, end] : unsynced_bytes.ranges()) inode_->WriteBack(begin, end);
  }

  void Truncate(uint64_t size) override {
    file_system_.StartOperation("truncate " + path_);
    inode_->contents.resize(size);
    inode_->unsynced_bytes.Erase(size, UINT64_MAX);
    inode_->truncated_size = std::min(inode_->truncated_size, size);
  }

  uint64_t GetSize() override { return inode_->contents.size(); }

  std::string GetChangeStamp() override { return std::to_string(ComputeChecksum(inode_->contents)); }

  bool TryLock() override {
    if (inode_->lock_owner == nullptr) inode_->lock_owner = this;
    return inode_->lock_owner == this;
  }

 private:
  SimulatedFileSystem& file_system_;
  std::shared_ptr<Inode> inode_;
  std::string path_;
};

SimulatedFileSystem::SimulatedFileSystem(uint64_t seed) : random_(seed) {}

bool SimulatedFileSystem::IsNextOperationFailing() {
  if (failure_count_ == 0) return false;
  if (operations_until_failure_ > 0) {
    --operations_until_failure_;
    return false;
  }
  --failure_count_;
  return true;
}

void SimulatedFileSystem::StartOperation(const std::string& description) {
  if (IsNextOperationFailing()) throw Error(ErrorCode::kSystem, description + ": Input/output error");
}

std::unique_ptr<File> SimulatedFileSystem::OpenFile(const std::string& path, OpenMode mode) {
  if (!entries_.contains(path)) {
    if (mode == OpenMode::kRead) return nullptr;
    StartOperation("open " + path);
    (entries_[path] = std::make_shared<Inode>())->identity = random_() | 1;
  }
  return std::make_unique<OpenedFile>(*this, entries_[path], path);
}

std::vector<std::string> SimulatedFileSystem::ListDirectory(const std::string& path) {
  std::vector<std::string> names;
  for (const auto& [file_path, inode] : entries_) {
    if (GetDirectoryOf(file_path) == path) names.push_back(file_path.substr(path.size() + 1));
  }
  return names;
}

// A directory exists implicitly.
void SimulatedFileSystem::CreateDirectories(const std::string& path) { StartOperation("create " + path); }

void SimulatedFileSystem::RemoveFile(const std::string& path) {
  StartOperation("remove " + path);
  entries_.erase(path);
}

void SimulatedFileSystem::RenameFile(const std::string& old_path, const std::string& new_path) {
  StartOperation("rename " + old_path);
  auto entry = entries_.extract(old_path);
  if (!entry) throw Error(ErrorCode::kSystem, "rename " + old_path + ": No such file or directory");
  entries_[new_path] = std::move(entry.mapped());
}

void SimulatedFileSystem::SyncDirectory(const std::string& path) {
  StartOperation("sync directory " + path);
  std::erase_if(durable_entries_, [&](const auto& entry) { return GetDirectoryOf(entry.first) == path; });
  for (const auto& entry : entries_) {
    if (GetDirectoryOf(entry.first) == path) durable_entries_.insert(entry);
  }
}

void SimulatedFileSystem::LosePower(bool lose_everything) {
  std::set<std::string> paths;
  for (const auto& [path, inode] : entries_) paths.insert(path);
  for (const auto& [path, inode] : durable_entries_) paths.insert(path);
  for (const std::string& path : paths) {
    if (lose_everything || random_() % 2 == 0) continue;
    durable_entries_.erase(path);
    if (entries_.contains(path)) durable_entries_[path] = entries_[path];
  }
  // A rename is atomic, so a file that has both of its names keeps one.
  std::set<const Inode*> inodes;
  for (auto entry = durable_entries_.begin(); entry != durable_entries_.end();) {
    if (inodes.insert(entry->second.get()).second) {
      LoseUnsyncedData(*(entry++)->second, lose_everything);
    } else {
      entry = durable_entries_.erase(entry);
    }
  }
  entries_ = durable_entries_;
}

void SimulatedFileSystem::LoseUnsyncedData(Inode& inode, bool lose_everything) {
  Bytes& durable_contents = inode.durable_contents;
  if (!lose_everything) {
    if (random_() % 2 == 0)
      durable_contents.resize(std::min<uint64_t>(durable_contents.size(), inode.truncated_size));
    const uint64_t old_size = durable_contents.size();
    const uint64_t growth = std::max<uint64_t>(inode.contents.size(), old_size) - old_size;
    durable_contents.resize(old_size + (random_() % 2 == 0 ? growth : random_() % (growth + 1)));
    const uint64_t loss_percent = random_() % 3 * 25;
    inode.unsynced_bytes.Erase(durable_contents.size(), UINT64_MAX);
    for (const auto& [range_begin, range_end] : inode.unsynced_bytes.ranges()) {
      for (uint64_t begin = range_begin; begin < range_end; begin += kBlockSize - begin % kBlockSize) {
        const uint64_t end = std::min(range_end, begin + kBlockSize - begin % kBlockSize);
        if (random_() % 100 >= loss_percent) {
          inode.WriteBack(begin, end);
        } else if (begin >= old_size && random_() % 2 == 0) {
          std::generate(durable_contents.begin() + begin, durable_contents.begin() + end, std::ref(random_));
        }
      }
    }
  }
  inode = {durable_contents, durable_contents, {}, UINT64_MAX, inode.identity};
}

void SimulatedFileSystem::ScheduleFailures(uint64_t operation_count, uint64_t failure_count) {
  operations_until_failure_ = operation_count;
  failure_count_ = failure_count;
}

void SimulatedFileSystem::ClearFailures() {
  failure_count_ = 0;
  capacity_ = UINT64_MAX;
}

void SimulatedFileSystem::DamageFile(const std::string& path, uint64_t offset, ByteView bytes) {
  Inode& inode = *entries_.at(path);
  for (Bytes* contents : {&inode.contents, &inode.durable_contents}) {
    if (offset >= contents->size()) continue;
    std::copy_n(bytes.begin(), std::min<uint64_t>(bytes.size(), contents->size() - offset),
                contents->begin() + offset);
  }
}

void SimulatedFileSystem::CopyFrom(const SimulatedFileSystem& source, bool keep_identities) {
  std::map<const Inode*, std::shared_ptr<Inode>> copies;
  const auto copy_entries = [&](Entries entries) {
    for (auto& [path, inode] : entries) {
      auto& copy = copies[inode.get()];
      if (!copy) {
        copy = std::make_shared<Inode>(*inode);
        copy->lock_owner = nullptr;
        if (!keep_identities) copy->identity = random_() | 1;
      }
      inode = copy;
    }
    return entries;
  };
  Entries entries = copy_entries(source.entries_);
  durable_entries_ = copy_entries(source.durable_entries_);
  entries_ = std::move(entries);
}

uint64_t SimulatedFileSystem::GetUsedSize() const {
  uint64_t size = 0;
  for (const auto& [path, inode] : entries_) size += inode->contents.size();
  return size;
}

}  // namespace metacomm
