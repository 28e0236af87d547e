#include "store/server/local_store.h"

#include <algorithm>
#include <utility>

#include "store/blob_disk_size.h"

namespace metacomm {
namespace {

// A listing finds the blobs of workers that died before their DirectWriteEnd, and those that were purged.
constexpr Duration kListingInterval = 1min;
constexpr uint64_t kMaxSpareDiskSize = uint64_t{1} << 30;

}  // namespace

LocalStore::LocalStore(const ProcessContext& context, std::string path, StoreEnvironment& environment)
    : context_(context), path_(std::move(path)), environment_(environment) {}

StoreEnvironment::DiskTask LocalStore::MakeDiskTask(
    std::function<void(const BlobDirectory&)> task,
    std::function<void(const std::optional<Error>&)> complete) {
  return [this, task = std::move(task), complete = std::move(complete)](FileSystem& file_system) mutable {
    const std::optional<Error> failure = CatchError([&] {
      if (!context_.job.sites[context_.site].store_directory.empty()) environment_.ClaimDirectory(path_);
      task(GetDirectory(file_system));
    });
    if (failure) LogMessage(failure->what());
    return std::bind_front(std::move(complete), failure);
  };
}

void LocalStore::RunTask(std::function<void(const BlobDirectory&)> task,
                         std::function<void(const std::optional<Error>&)> complete) {
  if (task_count_++ == 0) task_progress_time_ = environment_.GetTime();
  environment_.RunDiskTask(MakeDiskTask(
      std::move(task), [this, complete = std::move(complete)](const std::optional<Error>& failure) {
        --task_count_;
        task_progress_time_ = environment_.GetTime();
        complete(failure);
      }));
}

void LocalStore::RunSyncTask(std::function<void(const BlobDirectory&)> task,
                             std::function<void(const std::optional<Error>&)> complete) {
  environment_.RunSyncTask(MakeDiskTask(std::move(task), std::move(complete)));
}

void LocalStore::Open() {
  if (!std::exchange(is_open_, true)) ListFiles();
}

void LocalStore::ListFiles() {
  struct Listing {
    std::vector<BlobFile> files;
    std::set<UnfinishedWrite> unfinished_writes;
    uint64_t free_size = 0;
  };
  is_listing_ = true;
  copies_added_in_listing_.clear();
  // A listing that comes early says nothing about the progress of a write.
  auto previous_writes =
      environment_.GetTime() >= next_listing_time_ ? unfinished_writes_ : std::set<UnfinishedWrite>();
  const bool is_final = std::exchange(is_final_listing_due_, false);
  const auto listing = std::make_shared<Listing>();
  RunTask(
      [this, listing, is_final,
       previous_writes = std::move(previous_writes)](const BlobDirectory& directory) {
        directory.LinkForeignBlobs();
        listing->files = directory.ListBlobs();
        std::ranges::sort(listing->files);
        // A file that has not grown since the previous listing is abandoned.
        for (const UnfinishedWrite& write : directory.ListUnfinishedWrites()) {
          if (is_final || previous_writes.contains(write)) {
            directory.RemoveUnfinishedWrite(write);
          } else {
            listing->unfinished_writes.insert(write);
          }
        }
        if (directory.ReadToken(context_.rank) != context_.incarnation)
          directory.WriteToken(context_.rank, context_.incarnation);
        if (const std::string owner = context_.job.GetOriginLocation();
            !owner.empty() && !std::exchange(has_written_owner_, true))
          directory.WriteOwner(context_.host, owner);
        listing->free_size = environment_.MeasureFreeSpace(path_);
      },
      [this, listing](const std::optional<Error>& failure) {
        is_listing_ = false;
        is_listed_ = true;
        next_listing_time_ = environment_.GetTime() + kListingInterval;
        if (failure && listing->files.empty()) return;
        ApplyListing(listing->files);
        if (failure) return;
        unfinished_writes_ = std::move(listing->unfinished_writes);
        SetFreeSize(listing->free_size);
        ReviseRefusal();
        for (size_t index = 0; index < context_.job.sites[context_.site].gateways.size(); ++index)
          AnnounceToSibling({context_.site, static_cast<uint16_t>(index)});
      });
}

void LocalStore::ApplyListing(const std::vector<BlobFile>& files) {
  std::vector<BlobFile> removed_files, added_files;
  std::ranges::set_difference(files_, files, std::back_inserter(removed_files));
  std::ranges::set_difference(files, files_, std::back_inserter(added_files));
  for (const BlobFile& file : removed_files) {
    if (!copies_added_in_listing_.contains(file)) RemoveFile(file);
  }
  for (const BlobFile& file : added_files) AddFile(file);
}

// Other stores and programs may fill the same disk.
void LocalStore::MeasureDisk() {
  if (std::exchange(is_measuring_, true)) return;
  const auto free_size = std::make_shared<uint64_t>();
  RunTask([this, free_size](const BlobDirectory&) { *free_size = environment_.MeasureFreeSpace(path_); },
          [this, free_size](const std::optional<Error>& failure) {
            is_measuring_ = false;
            if (!failure) SetFreeSize(*free_size);
          });
}

// A tenth of a small disk is left to the log, the spool and the scratch directories.
void LocalStore::SetFreeSize(uint64_t free_size) {
  disk_size_ = usage_.used_size + free_size;
  spare_disk_size_ = std::max(spare_disk_size_, std::min(disk_size_ / 10, kMaxSpareDiskSize));
}

void LocalStore::AnnounceToSibling(GatewayId sibling) {
  if (is_listed_ && sibling.site == context_.site && sibling.index != context_.rank &&
      environment_.IsReachable(sibling))
    environment_.SendStoreMessage(sibling, StoreAnnouncement{context_.incarnation});
}

void LocalStore::HandleAnnouncement(GatewayId sibling, const StoreAnnouncement& announcement) {
  const auto token = std::make_shared<uint64_t>();
  RunTask([token, sibling](const BlobDirectory& directory) { *token = directory.ReadToken(sibling.index); },
          [this, token, sibling, announcement](const std::optional<Error>&) {
            sharing_gateways_.erase(sibling.index);
            if (*token == announcement.token) sharing_gateways_.insert(sibling.index);
            Tick();
          });
  Open();
}

void LocalStore::Tick() {
  if (!is_open_) return;
  if (progress_count_.exchange(0) != 0) task_progress_time_ = environment_.GetTime();
  const bool is_passive = std::ranges::any_of(sharing_gateways_, [&](uint16_t index) {
    return index < context_.rank && environment_.IsReachable({context_.site, index});
  });
  if (std::exchange(is_passive_, is_passive) && !is_passive && !is_listing_) {
    // The other gateway has changed the directory since the latest listing.
    is_listed_ = false;
    ListFiles();
  }
  if (!is_listing_ && (is_final_listing_due_ || environment_.GetTime() >= next_listing_time_)) ListFiles();
}

void LocalStore::RequestFinalListing() {
  is_final_listing_due_ = true;
  Tick();
}

void LocalStore::AddFile(const BlobFile& file) {
  if (!files_.insert(file).second) return;
  unreported_files_.insert(file);
  usage_.used_size += GetDiskSize(file.id);
  if (!file.is_copy) return;
  copies_.insert(file);
  usage_.copy_size += GetDiskSize(file.id);
}

void LocalStore::RemoveFile(const BlobFile& file) {
  if (files_.erase(file) == 0) return;
  unreported_files_.erase(file);
  usage_.used_size -= GetDiskSize(file.id);
  if (copies_.erase(file) > 0) {
    usage_.copy_size -= GetDiskSize(file.id);
  } else {
    ReviseRefusal();
  }
}

void LocalStore::RecordRefusal(uint64_t size, const std::string& field_name) {
  usage_.refused_size = size;
  usage_.refused_field = field_name;
}

void LocalStore::ReviseRefusal() {
  if (HasRoomForOriginal(usage_.refused_size)) usage_.refused_field.clear();
}

void LocalStore::RecordStoredField(const std::string& field_name) {
  if (field_name == usage_.refused_field) usage_.refused_field.clear();
}

uint64_t LocalStore::GetCapacity() const {
  const uint64_t store_size = context_.job.sites[context_.site].store_size;
  return std::min(store_size == 0 ? UINT64_MAX : store_size,
                  disk_size_ - std::min(disk_size_, spare_disk_size_));
}

bool LocalStore::ReserveSpace(uint64_t size, const std::string& field_name) {
  MeasureDisk();
  if (!HasRoomForOriginal(size)) {
    RecordRefusal(size, field_name);
    return false;
  }
  std::vector<BlobFile> evicted_files;
  while (!HasRoom(size)) RemoveFile(evicted_files.emplace_back(*copies_.begin()));
  if (!evicted_files.empty()) DeleteFiles(evicted_files);
  reserved_size_ += size;
  return true;
}

void LocalStore::WriteCopyChunk(const BlobId& id, uint64_t index, const BlobChunk& chunk) {
  usage_.fetched_size += chunk.contents.size();
  const BlobFile file{id, true};
  if (!files_.contains(file) && !HasRoom(GetDiskSize(id))) return;
  AddFile(file);
  if (is_listing_) copies_added_in_listing_.insert(file);
  RunTask([id, index, chunk](const BlobDirectory& directory) { directory.WriteCopyChunk(id, index, chunk); },
          [this, file](const std::optional<Error>&) { AddFile(file); });
}

void LocalStore::DeleteFiles(const std::vector<BlobFile>& files, std::function<void()> complete) {
  const auto removed_count = std::make_shared<size_t>();
  RunTask(
      [files, removed_count](const BlobDirectory& directory) {
        for (; *removed_count < files.size(); ++*removed_count) directory.RemoveBlob(files[*removed_count]);
      },
      [this, files, removed_count, complete = std::move(complete)](const std::optional<Error>&) {
        for (size_t index = 0; index < files.size(); ++index) {
          RemoveFile(files[index]);
          // The master is asked again about a file that could not be removed.
          if (index >= *removed_count) AddFile(files[index]);
        }
        if (complete) complete();
      });
}

StoreUsage LocalStore::GetUsage() const {
  StoreUsage usage = usage_;
  usage.used_size += reserved_size_;
  usage.capacity = GetCapacity();
  usage.is_reported = true;
  usage.blob_count = files_.size();
  return usage;
}

std::vector<BlobFile> LocalStore::TakeUnreportedFiles(size_t max_count) {
  std::vector<BlobFile> files;
  while (files.size() < max_count && !unreported_files_.empty())
    files.push_back(unreported_files_.extract(unreported_files_.begin()).value());
  return files;
}

}  // namespace metacomm
