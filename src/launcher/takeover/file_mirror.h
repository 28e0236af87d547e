// Copies the files that a master, a supervisor and `status` need from the master's holder to all others.
#pragma once

#include <atomic>

#include "base/system/task_thread.h"
#include "launcher/config/host.h"
#include "launcher/takeover/holder_network.h"

namespace metacomm {

// Handles a kMirroredFile frame. Returns the name and the contents of a file, after its last part.
std::optional<std::pair<std::string, std::string>> ReceiveFilePart(HolderNetwork::Peer& peer,
                                                                   const SharedBytes& frame);

// A slow file system delays only the mirror's own thread.
class FileMirror {
 public:
  FileMirror(EventLoop& loop, Path directory, bool is_origin);

  // Starts to read the files that have changed, unless that is in progress.
  void StartScan(bool is_master);
  // Reads them before it returns, unless the file system does not respond.
  void ScanNow();
  // Sends what `peer` lacks, unless its connection is busy.
  void SendFiles(HolderNetwork::Peer& peer, bool is_master);
  // Handles a kMirroredFile frame. The master's files are accepted only if `is_from_master`.
  void HandleFrame(HolderNetwork::Peer& peer, const SharedBytes& frame, bool is_from_master);
  // Replaces a file of the directory in the background. A later call for the same name may supersede it.
  void WriteFile(const std::string& name, std::string contents);
  // What a master on another host has sent as kMasterCommandFile, once all of its files are written.
  const std::string& received_command() const { return received_command_; }
  // Runs `task` in the background, and then `on_success` on the loop unless it has thrown.
  void RunTask(std::function<void()> task, std::function<void()> on_success);
  void ForgetCommand() { received_command_.clear(); }
  // As of the latest scan: the files that define the job, and what the holder's process knows to be
  // committed.
  // False if the latest scan has found the log absent.
  bool has_log() const { return inventory_.has_log; }
  const FileDigests& file_digests() const { return inventory_.file_digests; }
  const SteeringState& committed_steering() const { return inventory_.steering; }
  // Whether `metacomm run` had the directory at the latest scan.
  bool has_launcher() const { return has_launcher_; }
  bool has_takeover_request() const { return has_takeover_request_; }  // Likewise.
  // Why a file that a master needs could not be stored, or an empty string. The write is repeated.
  std::string GetStoreError();
  // Returns whether a kAppendedTableFile has been stored since the last call.
  bool PollAppendedTable() { return has_new_appended_table_.exchange(false); }

 private:
  struct Version {
    uint64_t checksum = 0;
    SharedBytes contents;
  };

  struct Inventory {
    FileDigests file_digests;
    SteeringState steering;
    bool has_log = true;
  };

  void ReadChangedFiles(bool is_master);
  void UpdateInventory();
  // Returns false if the file is missing, or has not changed since the last call.
  bool UpdateStamp(const std::string& name) { return UpdateStamp(name, stamps_); }
  bool UpdateStamp(const std::string& name, std::map<std::string, uint64_t>& stamps) const;
  void AddVersion(const std::string& name, std::string_view contents);
  void TakeScannedFiles(bool is_master);
  // Returns the number of bytes sent.
  size_t SendFile(HolderNetwork::Peer& peer, const std::string& name);
  void StoreFile(const std::string& name, const std::string& contents);
  void RetryFailedWrites();

  EventLoop& loop_;
  const Path directory_;
  const bool is_origin_;
  std::map<std::string, Version> versions_;
  Inventory inventory_;
  bool is_scanning_ = false;
  bool has_scanned_as_master_ = false;
  std::string received_command_;
  std::atomic<bool> has_launcher_ = false, has_takeover_request_ = false;
  std::atomic<bool> has_new_appended_table_ = false;
  // These five belong to thread_.
  Inventory scanned_inventory_;
  std::map<std::string, uint64_t> stamps_, inventory_stamps_;
  std::map<std::string, std::string> failed_writes_;
  TimePoint next_retry_time_;
  std::mutex mutex_;  // For the next three.
  std::string store_error_;
  std::map<std::string, std::string> queued_writes_;
  std::map<std::string, Version> scanned_versions_;
  TaskThread thread_;
};

}  // namespace metacomm
