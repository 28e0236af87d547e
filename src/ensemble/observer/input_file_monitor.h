// The master's comparison of the files that units have used, path by path at each site. No I/O.
#pragma once

#include <deque>
#include <functional>
#include <unordered_map>

#include "ensemble/observer/logged_inputs.h"

namespace metacomm {

class InputFileMonitor {
 public:
  struct Options {
    uint64_t acceptance_id = 0;  // As in RevisionChecker.
    // Units that are added after a data file was last used may read another version.
    bool allows_changes_between_rounds = false;
    Duration start_time{};  // Of this master, since the Unix epoch.
  };
  // What the master knows of the context that has computed a batch.
  struct BatchContext {
    bool can_repeat_unit = true;  // A saved unit would show whether other files matter.
    bool is_new = false;          // It has not been shown to agree with the site's earlier context.
    // A record with a change is not applied, since its batch will be held, and then added again.
    bool defers_changes = false;
    // A record with new or removed files is not applied, since a check may have run without that change.
    bool precedes_check = false;
    std::string working_directory;
    // EnsembleDefinition::list_first_unit_paths for the batch's first unit. May be empty.
    std::function<std::vector<std::string>(const std::string& path)> list_first_unit_paths;
  };
  // The site's units find other files than its earlier units did.
  struct PathChange {
    std::string description;
    bool is_acceptable = false;  // It precedes the command that had `--accept-changes`.
    // They no longer read a file that all earlier ones did, and that one is gone or a new one has appeared.
    bool is_replacement = false;
    bool is_listing = false;  // They have read no other file.
  };
  struct Comparison {
    std::vector<std::string> differences;
    std::vector<std::string> tested_paths;  // Those of them that have appeared or gone.
    bool is_accepted = true;                // The acceptance covers all of them.
    std::optional<PathChange> path_change;
    bool has_changed_listing = false;  // A directory that the units list has other names than before.
    bool is_applied = false;
    // InputFileGuard sets these two.
    bool is_between_sites = false;  // The one difference is the whole refusal.
    bool is_pending = false;        // The record awaits the master's version of a file.
  };

  explicit InputFileMonitor(Options options) : options_(options) {}

  void SetRevision(uint32_t revision);
  // Takes each record that the log has, in its order.
  void ApplyRecord(const LoggedObservation& record);
  // Compares the files of a new record with those that its site has used, and removes the job's outputs.
  Comparison CompareRecord(LoggedObservation& record, const BatchContext& context);
  // If CompareRecord finds no difference, this removes the files that need not be logged, and applies the
  // record. A replacement that no unit can check is a difference. It returns each
  // other change once.
  Comparison AddRecord(LoggedObservation& record, const BatchContext& context);
  // The logged input at `path` was gone when this master started.
  void RecordRemoval(const std::string& site, const std::string& path);

  // Returns the digest that the site's units must find at `path` in `revision`, or nullopt if any is
  // accepted.
  std::optional<uint64_t> FindRequiredDigest(const std::string& site, const std::string& path,
                                             uint32_t revision) const;

  // Whether the job's units have used two versions of a file, or `files` has another one than the site's
  // units.
  bool HasSeveralVersions(const std::string& site, std::span<const ObservedFile> files) const;

  bool allows_changes_between_rounds() const { return options_.allows_changes_between_rounds; }
  bool has_side_effects() const { return has_side_effects_; }
  // Why some units of a site were not observed, by its name. The empty name stands for a master, or for the
  // units of release 0.2.0.
  const std::map<std::string, std::string>& unobserved_sites() const { return unobserved_sites_; }
  // Why a saved unit must not run again, or an empty string.
  std::string GetUnrepeatableReason() const;
  // Whether the units of both sites have read one path with different contents or, unless the sites
  // share their files, whether those of `site` have read another path.
  bool HaveDifferentFiles(const std::string& trusted_site, const std::string& site, bool shares_files) const;

 private:
  struct Entry {
    uint64_t digest = 0, stamp = 0;
    Duration change_time{};
    uint64_t unit_count = 0;  // Of the job, when it was last logged.
    bool is_input = false;
    bool is_tested_path = false;
    bool is_of_this_start = false;  // The acceptance no longer covers it.
    bool is_removed = false;
    uint8_t check_count = 0;  // Of a listing: how often its change has caused a check.
    uint32_t name_key = 0;    // From ComputeNameKey.
  };
  // The inputs that all units of a site have read, or in a study, all its units of one stage.
  struct CommonInputs {
    std::set<uint64_t> keys;
    uint64_t first_unit = 0;         // Of the first report.
    bool has_several_units = false;  // So that `keys` has no unit's own file.
  };
  struct Site {
    std::unordered_map<uint64_t, Entry> entries;  // By ComputePathKey, as are the other keys.
    std::deque<uint64_t> later_keys;              // See CountEntry.
    std::set<std::string> hosts;
    std::string working_directory;                   // Of its latest batch since this master started.
    std::map<uint64_t, CommonInputs> common_inputs;  // By the `stamp` of their kCommonInputs.
    std::map<uint64_t, std::string> removed_common_paths;
    Duration report_time{};  // Of its last record before this master started.
    std::set<uint64_t>
        new_reports;  // The stamps of the kCommonInputs of workers that have started since then.
    // A file that is older than `start_time` was there for all of its units below `unit_count`.
    Duration start_time{};
    uint64_t unit_count = 0;
    uint64_t initial_unit_count = 0;  // Of the job, at its first record.
    // Of the path changes that AddRecord has returned.
    Duration change_time{}, replacement_time{}, listing_time{};
    uint32_t change_count = 0;
    bool has_changed_listing = false;
  };
  using Sites = std::map<std::string, Site>;

  Site& UpdateSite(const LoggedObservation& record);
  void CountEntry(Site& site, uint64_t key);
  static const Entry* FindEntry(const Sites& sites, const std::string& site, const ObservedFile& file);
  // Returns the entry of another site that has read another version of the same file.
  const Entry* FindSharedEntry(const LoggedObservation& record, const ObservedFile& file,
                               const BatchContext& context) const;
  bool IsBeforeAcceptance(const ObservedFile& file) const;
  // Whether the units of `record` were added after `entry` was logged, and may read another version.
  bool MayChange(const LoggedObservation& record, const ObservedFile& file, const Entry& entry) const;
  // Returns the entry that has found `file` missing although it exists, or the reverse.
  const Entry* FindOtherExistence(const LoggedObservation& record, const ObservedFile& file) const;
  void CompareExistence(const LoggedObservation& record, const BatchContext& context,
                        Comparison& comparison) const;
  bool IsOtherVersion(const std::string& site, const ObservedFile& file) const;
  bool IsLogged(const LoggedObservation& record, const ObservedFile& file) const;
  PathChange DescribeNewFile(const ObservedFile& file, bool is_replacement) const;
  // Removes the common inputs from `keys` for which a new file of `record` is an expected substitute.
  static void EraseSubstitutedKeys(const Site& site, const LoggedObservation& record,
                                   const BatchContext& context, std::vector<uint64_t>& keys);
  std::optional<PathChange> FindReplacement(Site& site, const LoggedObservation& record,
                                            const ObservedFile& list, const BatchContext& context,
                                            bool has_other_staged_files);
  std::optional<PathChange> FindAddedInput(const Site& site, const LoggedObservation& record) const;
  bool HasNewFiles(const Site& site, const LoggedObservation& record) const;
  static void RecordChange(Site& site, const LoggedObservation& record, const PathChange& change);
  std::optional<PathChange> FindChangedListing(Site& site, const LoggedObservation& record) const;
  std::optional<PathChange> FindChangedPath(Site& site, const LoggedObservation& record) const;

  const Options options_;
  uint32_t revision_ = 0;
  Sites sites_, previous_sites_;  // The latter are those of the previous revision.
  size_t entry_count_ = 0;
  std::unordered_set<uint64_t> output_keys_;
  std::unordered_set<uint64_t> shared_directory_keys_;  // Each of a directory and two sites.
  bool has_side_effects_ = false, has_changed_input_ = false;
  std::map<std::string, std::string> unobserved_sites_;
};

}  // namespace metacomm
