// Finds the data files and tested paths in which the sites of a job differ (docs/internals/contexts.md). No
// I/O.
#pragma once

#include <span>
#include <unordered_map>
#include <unordered_set>

#include "ensemble/observer/logged_inputs.h"
#include "ensemble/observer/path_patterns.h"

namespace metacomm {

// What the master's host has for a file of another site.
struct MasterFile {
  std::string path;  // Empty if it has no such regular file.
  bool is_same_path = true;
  bool has_same_contents = false;
  bool is_large = false;  // Its digest is that of its size and modification time.
  bool is_code = false;
  bool is_written_by_job = false;
};

class SiteFileComparator {
 public:
  struct Options {
    std::string working_directory;  // Of the master.
    PathPatterns site_files;
    std::set<std::string> staged_code;  // As in EnsembleDefinition.
    bool allows_changes_between_rounds = false;
  };
  struct Query {
    ObservedFile file;  // Its path is as GetName returns it. A kListing is a full digest.
    uint64_t first_unit = 0;
    // The master's site reads data below these. They stand for the directories of a path that it lacks.
    std::shared_ptr<const std::set<std::string>> directories;
  };
  // Returns nullopt while the file is being read.
  using MasterFileFinder = std::function<std::optional<MasterFile>(const Query&)>;
  struct Comparison {
    bool is_pending = false;
    std::string refusal;  // Empty if no file differs.
  };

  explicit SiteFileComparator(Options options) : options_(std::move(options)) {}

  // Takes each record that the log has, in its order.
  void ApplyRecord(const LoggedObservation& record);
  // Compares the files of a new record with those of the other sites and of the master's host.
  Comparison CompareRecord(const LoggedObservation& record, const MasterFileFinder& find_master_file);
  // `files` are what a check has read at `site`, for a unit that one of `other_sites` has computed, or that
  // has read `other_files`. Describes those whose contents these have not read, or returns an empty string.
  std::string DescribeUnpairedFiles(const std::string& site, std::span<const ObservedFile> files,
                                    const std::set<std::string>& other_sites,
                                    std::span<const ObservedFile> other_files) const;
  // Whether the units of `site` run programs that those of `other_site` do not, and `files` have none of
  // them.
  bool HasSkippedBuild(const std::string& site, std::span<const ObservedFile> files,
                       const std::string& other_site) const;
  // Whether every site must have the same version of `file`.
  bool MustBeEqual(const ObservedFile& file) const;

 private:
  struct Version {
    uint64_t digest = 0;      // Of the contents, or 1 if a tested path exists.
    uint64_t unit_count = 0;  // Of the job, when it was logged.
  };
  struct Site {
    std::unordered_map<uint64_t, Version> versions;  // By the ComputePathKey of ObservedFile::path.
    std::unordered_set<uint64_t> digests;
    std::set<uint64_t> program_digests;
    std::unordered_map<uint64_t, uint64_t> staged_digests;  // By the ComputePathKey of the path.
    // Of large files, by the digest of their size and time. A log may lack them.
    std::unordered_map<uint64_t, std::set<uint64_t>> full_digests;
    bool is_observed = false;
  };
  struct RemoteFile {
    std::string site;
    ObservedFile file;
    uint64_t unit_count = 0;  // As in Version.
  };
  struct Difference {
    std::string name, description;
  };
  struct State {
    uint32_t revision = 0;
    std::map<std::string, Site> sites;
    std::unordered_set<uint64_t> output_keys;  // By the ComputePathKey of the name.
    std::set<std::string> installation_prefixes;
    std::shared_ptr<const std::set<std::string>> master_directories =
        std::make_shared<std::set<std::string>>();
    // The first data files of other sites, by name and kind. A further directory may have the master's
    // version.
    std::map<std::pair<std::string, ObservedFile::Kind>, RemoteFile> remote_files;
  };

  // Returns the file's path, relative to the master's working directory if it is below that.
  std::string GetName(const ObservedFile& file) const;
  uint64_t ComputeVersionKey(const ObservedFile& file) const;
  void SetRevision(uint32_t revision);
  void AddInstallationPrefixes(const LoggedObservation& record);
  std::shared_ptr<const std::set<std::string>> ExtendMasterDirectories(const LoggedObservation& record) const;
  bool BelongsToBuild(const ObservedFile& file, const std::string& name) const;
  const Version* FindVersion(const Site& site, const ObservedFile& file, uint64_t first_unit) const;
  std::optional<Difference> CompareFile(const LoggedObservation& record, const ObservedFile& file,
                                        const MasterFileFinder& find_master_file);
  // Whether `sites` or `other_files` have the size and time of `file`, but only with other full digests than
  // it has in `files`.
  static bool HasOtherFullDigest(const ObservedFile& file, std::span<const ObservedFile> files,
                                 const std::vector<const Site*>& sites,
                                 std::span<const ObservedFile> other_files);
  std::string FormatDifferences(const std::vector<Difference>& differences) const;

  const Options options_;
  State state_;
};

}  // namespace metacomm
