// Reads the observed files from a result log, and compares them with those of this host.
#pragma once

#include <functional>
#include <unordered_set>

#include "ensemble/observer/host_files.h"
#include "result_log/storage/log_directory.h"

namespace metacomm {

// ObservationRecord::contents. It precedes the results that used its files.
struct LoggedObservation {
  std::string site;  // The site's name, or empty for the master's own files.
  std::string host;
  bool is_origin_site = false;
  uint32_t revision = 0;
  uint64_t acceptance_id = 0;  // As in FingerprintRecord.
  uint64_t first_unit = 0;     // Of the batch that had the files.
  uint64_t unit_count = 0;     // Of the job, at that time.
  Duration time{};             // Since the Unix epoch.
  bool forgets_site = false;   // The site's earlier records no longer apply.
  std::vector<ObservedFile> files;
  METACOMM_FIELDS(site, host, is_origin_site, revision, acceptance_id, first_unit, unit_count, time,
                  forgets_site, files)
};

// The number of paths for which a master or a client keeps anything in memory.
constexpr size_t kMaxComparedPathCount = 500'000;
// An upgraded environment changes thousands of files.
constexpr size_t kMaxListedDifferenceCount = 5;

// Such as "file rain.txt (modified in /data/basin on host n001)".
std::string DescribeChangedFile(const ObservedFile& file, const std::string& host,
                                const std::string& working_directory);

// The records of the log's current revision. It keeps 16 bytes for each.
class LoggedInputs {
 public:
  struct Host {
    std::string name;
    std::string working_directory;
    std::string table_directory;  // See HostFiles.
  };

  LoggedInputs(LogDirectory directory, Host host)
      : directory_(std::move(directory)), host_(std::move(host)) {}

  // Finds the records up to `state`, which must be on disk. It stops at a damaged one.
  void Refresh(const LogState& state, uint32_t earlier_revision_count = 0);
  // In the order of the log. `select_unit` gets LoggedObservation::first_unit.
  void ForEachRecord(const std::function<void(const LoggedObservation&)>& visit,
                     const std::function<bool(uint64_t)>& select_unit = {}) const;
  // Whether a result has come with observed files. Until then, the digests of release 0.2.0 are compared.
  bool has_observed_result() const { return has_observed_result_; }

  // Whether this host has other contents for the logged file. A file that is missing here, that the job
  // writes, or that may be another host's own, has not changed.
  bool IsChanged(const LoggedObservation& record, const ObservedFile& file);
  // Whether this host lacks the logged file, apart from the same exceptions.
  bool IsRemoved(const LoggedObservation& record, const ObservedFile& file);
  // Whether this host has a path that a unit has missed, apart from the same exceptions.
  bool HasAppeared(const LoggedObservation& record, const ObservedFile& file);

 private:
  // Returns nullopt unless it is an input of the master's site.
  std::optional<FileState> ReadInputState(const LoggedObservation& record, const ObservedFile& file);

  struct Entry {
    uint64_t position = 0, first_unit = 0;
  };

  const LogDirectory directory_;
  const Host host_;
  std::optional<HostFiles> files_;
  uint32_t revision_ = 0;
  uint64_t latest_position_ = 0;
  bool has_observed_result_ = false;
  std::vector<Entry> entries_;
  std::unordered_set<uint64_t> output_keys_;
};

}  // namespace metacomm
