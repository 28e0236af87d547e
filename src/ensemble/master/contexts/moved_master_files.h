// Compares the data files of a master at another site with those that earlier masters have read at other
// paths (docs/internals/replica-sites.md). No I/O.
#pragma once

#include <unordered_map>
#include <unordered_set>

#include "ensemble/observer/logged_inputs.h"

namespace metacomm {

class MovedMasterFiles {
 public:
  // Takes each record of a master that the log has. `must_be_equal` selects its data files.
  void ApplyRecord(const LoggedObservation& record,
                   const std::function<bool(const ObservedFile&)>& must_be_equal);

  // Returns the first of `files` that stands for a logged file, but has neither a logged path nor logged
  // contents; or null. Every master reads the same initial files, so each of those does. A later one may
  // belong to a new unit, and stands only for the one logged file of its name, if this host lacks that.
  const ObservedFile* FindUnpairedFile(const std::vector<ObservedFile>& files, bool are_initial,
                                       const std::function<bool(const std::string& path)>& has_path) const;

 private:
  uint32_t revision_ = 0;
  std::unordered_set<uint64_t> path_keys_, digests_;
  // The paths of the origin's master by their last component. One is empty if several have that.
  std::unordered_map<std::string, std::string> origin_paths_;
};

}  // namespace metacomm
