#pragma once

#include <set>

#include "store/server/store_environment.h"

namespace metacomm {

// A gateway's knowledge of the store on its disk: the files, the space, and the gateways that see the same
// directory. A job without stored fields never opens it.
class LocalStore {
 public:
  LocalStore(const ProcessContext& context, std::string path, StoreEnvironment& environment);

  // Creates and lists the directory. Only the first call has an effect.
  void Open();
  bool is_open() const { return is_open_; }
  bool is_listed() const { return is_listed_; }
  // Lists the directory again, and removes all unfinished writes.
  void RequestFinalListing();
  bool IsListing() const { return is_listing_ || is_final_listing_due_; }
  void Tick();
  void AnnounceToSibling(GatewayId sibling);
  void HandleAnnouncement(GatewayId sibling, const StoreAnnouncement& announcement);
  bool IsSharedWith(uint16_t gateway_index) const { return sharing_gateways_.contains(gateway_index); }
  // Whether a reachable gateway with a lower index has the same directory. Workers then write through that.
  bool is_passive() const { return is_passive_; }

  // Runs `task` in the background, and then `complete` with the error that it has thrown, if any.
  void RunTask(std::function<void(const BlobDirectory&)> task,
               std::function<void(const std::optional<Error>&)> complete);
  // The same, but beside any other task, and in any order. IsHung ignores it.
  void RunSyncTask(std::function<void(const BlobDirectory&)> task,
                   std::function<void(const std::optional<Error>&)> complete);
  // Whether tasks have waited for reissue_timeout, and the disk has made no progress.
  bool IsHung() const {
    return task_count_ > 0 && environment_.GetTime() >= task_progress_time_ + context_.job.reissue_timeout;
  }

  // Evicts copies if that makes room. Returns false, and remembers the field, if the store is full.
  bool ReserveSpace(uint64_t size, const std::string& field_name);
  void ReleaseSpace(uint64_t size) { reserved_size_ -= size; }
  // The refusal lasts until a write of `size` bytes would find room, or a write of that field has succeeded.
  void RecordRefusal(uint64_t size, const std::string& field_name);
  void RecordStoredField(const std::string& field_name);
  bool HasReservations() const { return reserved_size_ > 0; }
  // After a failed read, each write is read back until one passes, so that a store which cannot be read gets
  // no more blobs.
  bool has_read_error() const { return has_read_error_; }
  void SetReadError(bool has_error) { has_read_error_ = has_error; }
  // Call it from the completion of a task, so that an earlier listing does not undo it.
  void AddFile(const BlobFile& file);
  // Keeps a chunk from another site if there is room.
  void WriteCopyChunk(const BlobId& id, uint64_t index, const BlobChunk& chunk);
  void DeleteFiles(const std::vector<BlobFile>& files, std::function<void()> complete = {});

  StoreUsage GetUsage() const;
  const std::string& path() const { return path_; }
  BlobDirectory GetDirectory(FileSystem& file_system) {
    return {file_system, path_, earlier_stores_, &progress_count_};
  }
  // Whether a blob of this site may be on a host that has no gateway any more.
  bool HasUnservedStores() const { return earlier_stores_.has_other_hosts; }
  // Makes every file unreported.
  void RestartReports() { unreported_files_ = files_; }
  std::vector<BlobFile> TakeUnreportedFiles(size_t max_count);
  bool HasUnreportedFiles() const { return !unreported_files_.empty(); }

 private:
  StoreEnvironment::DiskTask MakeDiskTask(std::function<void(const BlobDirectory&)> task,
                                          std::function<void(const std::optional<Error>&)> complete);
  void ListFiles();
  // `files` is sorted.
  void ApplyListing(const std::vector<BlobFile>& files);
  void MeasureDisk();
  void SetFreeSize(uint64_t free_size);
  void RemoveFile(const BlobFile& file);
  uint64_t GetCapacity() const;
  bool HasRoomForOriginal(uint64_t size) const {
    return usage_.used_size - usage_.copy_size + reserved_size_ + size <= GetCapacity();
  }
  void ReviseRefusal();
  bool HasRoom(uint64_t size) const { return usage_.used_size + reserved_size_ + size <= GetCapacity(); }

  const ProcessContext& context_;
  const std::string path_;
  const EarlierStores earlier_stores_ = ListEarlierStores(context_);
  StoreEnvironment& environment_;
  bool is_open_ = false, is_listed_ = false, is_listing_ = false, is_passive_ = false;
  bool is_final_listing_due_ = false, is_measuring_ = false, has_read_error_ = false;
  TimePoint next_listing_time_, task_progress_time_;
  size_t task_count_ = 0;                     // Of those that have not ended.
  std::atomic<uint32_t> progress_count_ = 0;  // Since the latest Tick.
  bool has_written_owner_ = false;            // Only tasks use it.
  std::set<BlobFile> files_, unreported_files_, copies_;
  std::set<BlobFile> copies_added_in_listing_;
  std::set<UnfinishedWrite> unfinished_writes_;  // Of the previous listing.
  StoreUsage usage_;                             // Without the reserved size and the capacity.
  uint64_t reserved_size_ = 0;
  uint64_t disk_size_ = UINT64_MAX;  // The files and the free space, at the latest measurement.
  uint64_t spare_disk_size_ = 0;     // It does not shrink when others fill the disk.
  std::set<uint16_t> sharing_gateways_;
};

}  // namespace metacomm
