#pragma once

#include <atomic>

#include "base/system/task_thread.h"
#include "ensemble/master/contexts/site_file_comparator.h"

namespace metacomm {

// Reads the master's versions of the files of other sites on a thread of its own, since a file may be large
// and its server may hang.
class MasterFileReader {
 public:
  struct Options {
    std::string working_directory, table_directory;  // See HostFiles for the latter.
    uint64_t run_id = 0;
    bool allows_changes_between_rounds = false;
    // Returns the digest that a staged file had at the launch.
    std::function<std::optional<uint64_t>(const std::string& name)> find_staged_digest;
  };

  explicit MasterFileReader(Options options)
      : options_(std::move(options)),
        files_(options_.table_directory, options_.run_id, [this] { ThrowIfStopping(); }) {}
  ~MasterFileReader() { is_stopping_ = true; }

  // A SiteFileComparator::MasterFileFinder. `unit_count` and `revision` are the job's.
  std::optional<MasterFile> FindFile(const SiteFileComparator::Query& query, uint32_t revision,
                                     uint64_t unit_count);
  bool IsReading() {
    const std::lock_guard lock(mutex_);
    return pending_count_ > 0;
  }

 private:
  struct Entry {
    uint64_t unit_count = 0;  // When it was requested.
    std::optional<MasterFile> file;
  };

  // On the thread.
  void ThrowIfStopping() const;
  MasterFile ReadFile(const SiteFileComparator::Query& query, uint32_t revision);
  MasterFile CompareFile(const ObservedFile& file, const std::string& path, uint32_t revision);

  const Options options_;
  HostFiles files_;
  std::mutex mutex_;
  std::unordered_map<uint64_t, std::shared_ptr<Entry>> entries_;  // Only Entry::file needs the mutex.
  size_t pending_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::optional<TaskThread> thread_;
};

}  // namespace metacomm
