// A repeated call may be answered from the log without a master, so the client compares its files.
#pragma once

#include <set>

#include "bindings/python/stored_call.h"
#include "ensemble/observer/logged_inputs.h"

namespace metacomm::python {

class CallFiles {
 public:
  // Relative paths refer to the current directory as it is now.
  explicit CallFiles(const std::string& output_directory);

  // Describes the first few files that `units` were the first to read, and that differ now.
  std::set<std::string> ListChangedFiles(const LogState& state, const RangeSet& units);
  // Does the same for all files that `units` of a Pool may have read. The script may rewrite a data file
  // between calls, so call this when it repeats the call of those units; each logged version is compared
  // once. `has_earlier_outcome` returns whether a unit ended before one of `units`.
  std::set<std::string> ListChangedVersions(const LogState& state, const RangeSet& units,
                                            const std::function<bool(uint64_t)>& has_earlier_outcome);
  // Does the same for the files whose digests release 0.2.0 has stored in `call`.
  std::set<std::string> ListChangedNamedFiles(const LogState& state, const StoredCall& call);

 private:
  void ReadNewRecords(const LogState& state);

  const std::string output_directory_;
  LoggedInputs inputs_;
  uint32_t revision_ = 0;
  size_t record_count_ = 0;
  std::multimap<uint64_t, LoggedObservation> uncompared_records_;  // By first unit.
  std::map<std::string, std::set<uint64_t>> version_units_;        // By path: the first unit of each version.
};

}  // namespace metacomm::python
