// Compares the data files of a master at another site with those that earlier masters have read at other
// paths (docs/internals/replica-sites.md). No I/O.
#pragma once

#include <optional>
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

  // Takes the files that this master has read.
  void RecordOwnFiles(const std::vector<ObservedFile>& files);
  struct Replacement {
    std::string origin_path, own_path;
  };
  // Call it once this master has repeated every call of the earlier ones, and so must have read their files.
  // Returns a file of the origin's master whose path and contents it has not read, if it has read one whose
  // path and contents that master has not.
  std::optional<Replacement> FindReplacement() const;

 private:
  uint32_t revision_ = 0;
  std::unordered_set<uint64_t> path_keys_, digests_;
  // The paths of the origin's master by their last component. One is empty if several have that.
  std::unordered_map<std::string, std::string> origin_paths_;
  // The digests of data files by path.
  std::unordered_map<std::string, uint64_t> origin_files_, own_files_;
};

}  // namespace metacomm
