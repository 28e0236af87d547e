#pragma once

#include <span>
#include <unordered_map>
#include <unordered_set>

#include "ensemble/observer/logged_inputs.h"

namespace metacomm {

// Finds the data files that the units of two sites have read with different contents, in the current
// revision. No I/O.
class SiteFileIndex {
 public:
  struct DataDifference {
    std::string path;
    uint64_t unit_id = 0;  // The first of the site's batch that has first read it.
  };

  // `staged_code` has the paths of the staged files that are no data.
  explicit SiteFileIndex(std::set<std::string> staged_code = {}) : staged_code_(std::move(staged_code)) {}

  void SetRevision(uint32_t revision);
  // Takes each record that the log has, in its order.
  void ApplyRecord(const LoggedObservation& record);

  // Returns the first few.
  std::span<const DataDifference> ListDataDifferences(const std::string& trusted_site,
                                                      const std::string& site) const;
  bool HasDataDifferences() const { return !differences_.empty(); }
  // Returns the first unit of `site` if all of its units read a data file whose path those of `trusted_site`
  // do not read, and whose contents they do not all read at another path.
  std::optional<uint64_t> FindReaderOfOwnData(const std::string& trusted_site, const std::string& site) const;
  bool HasOwnData() const { return !own_data_readers_.empty(); }
  // Whether a unit of any site has found a file at `path`, and has read or changed it.
  bool IsUsedByUnits(const std::string& path) const;
  // Whether the units of `trusted_site` have used each program and library of those of `site`.
  bool HaveSameCode(const std::string& trusted_site, const std::string& site) const;
  // Whether all of the site's units have read `path`, also those that followed another one in their worker.
  bool IsReadByAllUnits(const std::string& site, const std::string& path) const;

 private:
  struct DataFile {
    uint64_t digest = 0, unit_id = 0;
  };
  struct Site {
    std::unordered_map<uint64_t, DataFile> data_files;  // By ComputePathKey.
    std::set<uint64_t> code_digests;
    std::optional<std::set<uint64_t>> common_keys;
    bool has_consecutive_units = false;
    uint64_t first_unit = 0;         // Of the first report of common_keys.
    bool has_several_units = false;  // So that common_keys has no unit's own file.
  };

  void AddDataFile(const LoggedObservation& record, const ObservedFile& file);
  static bool ReadsOwnData(const Site& trusted_site, const Site& site);
  void UpdateOwnDataReaders();
  void AddDifference(const std::string& trusted_site, const std::string& site, DataDifference difference);

  const std::set<std::string> staged_code_;
  uint32_t revision_ = 0;
  std::map<std::string, Site> sites_;
  std::map<std::pair<std::string, std::string>, std::vector<DataDifference>> differences_;
  std::map<std::pair<std::string, std::string>, uint64_t> own_data_readers_;
  std::unordered_set<uint64_t> output_keys_;  // By ComputePathKey.
};

}  // namespace metacomm
