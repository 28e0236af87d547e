// The master's comparison of the files that units have used, path by path at each site. No I/O.
#pragma once

#include <unordered_map>

#include "ensemble/observer/logged_inputs.h"

namespace metacomm {

class InputFileMonitor {
 public:
  struct Options {
    uint64_t acceptance_id = 0;  // As in RevisionKeeper.
    // Units that are added after a data file was last used may read another version.
    bool allows_changes_between_rounds = false;
    Duration start_time{};  // Of this master, since the Unix epoch.
  };
  struct Comparison {
    std::vector<std::string> differences;
    bool is_accepted = true;  // The acceptance covers all of them.
    // An input that has appeared or disappeared since the site's earlier units, if any.
    std::optional<ObservedFile> changed_path;
  };

  explicit InputFileMonitor(Options options) : options_(options) {}

  // Takes each record that the log has, in its order.
  void ApplyRecord(const LoggedObservation& record);
  // Compares the files of a new record with the logged ones. If none differs, it removes those that need not
  // be logged, and applies the record.
  Comparison AddRecord(LoggedObservation& record);

  // Whether `--accept-changes` was given after the file's last change.
  bool IsBeforeAcceptance(const ObservedFile& file) const {
    return options_.acceptance_id != 0 &&
           file.change_time <= std::chrono::microseconds(options_.acceptance_id);
  }

  bool has_side_effects() const { return has_side_effects_; }
  // Why some units of a site were not observed, by its name.
  const std::map<std::string, std::string>& unobserved_sites() const { return unobserved_sites_; }
  // Whether a directory that the site's units list has had other names than before, since this master
  // started.
  bool HasChangedListing(const std::string& site) const { return changed_listing_sites_.contains(site); }
  // Whether the units of both sites have read one path with different contents or, unless the sites
  // share their files, whether those of `site` have read another path.
  bool HaveDifferentFiles(const std::string& trusted_site, const std::string& site, bool shares_files) const;

 private:
  struct Entry {
    uint64_t digest = 0;
    uint64_t unit_count = 0;  // Of the job, when it was last logged.
    bool is_input = false;
    bool is_of_this_start = false;  // The acceptance no longer covers it.
    bool is_removed = false;
  };
  using Entries = std::unordered_map<uint64_t, Entry>;  // By the checksum of the path.
  using Sites = std::map<std::string, Entries>;
  // A file that is older than `time` was there for all of the site's units below `unit_count`.
  struct Baseline {
    Duration time{};
    uint64_t unit_count = 0;
    uint32_t change_count = 0;  // That AddRecord has returned.
  };

  void SetRevision(uint32_t revision);
  static const Entry* FindEntry(const Sites& sites, const std::string& site, const ObservedFile& file);
  bool MayChange(const ObservedFile& file) const;
  bool IsLogged(const LoggedObservation& record, const ObservedFile& file) const;
  void UpdateBaseline(const LoggedObservation& record);
  std::optional<ObservedFile> FindChangedPath(const LoggedObservation& record);

  const Options options_;
  uint32_t revision_ = 0;
  Sites sites_;
  Sites previous_sites_;                       // Of the revision that this master has ended.
  std::map<std::string, Baseline> baselines_;  // By site.
  size_t entry_count_ = 0;
  std::unordered_set<uint64_t> output_keys_;
  bool has_side_effects_ = false;
  std::map<std::string, std::string> unobserved_sites_;
  std::set<std::string> changed_listing_sites_;
};

}  // namespace metacomm
