// A worker at another site notices only changes of its own copies. So the script compares its versions of the
// files that those workers have used, and a change replaces the workers, whose reads are then compared again.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "base/clock.h"
#include "ensemble/observer/logged_inputs.h"

namespace metacomm::python {

class RemoteFileWatch {
 public:
  // The record must be added before the outcomes that follow it are returned to the script.
  void AddRecord(const LoggedObservation& record);
  // Precedes new calls. The id changes if a worker may have cached a file that has changed on this host.
  uint64_t UpdateVersionId();

 private:
  void WatchDataFile(const std::string& path);
  // The master compares a file that this host lacks with the ends of its path below the directories of its
  // site's inputs. Returns whether this host has one of those.
  bool WatchSubstitutes(const std::string& missing_path, const std::filesystem::path& directory);
  void AddOriginDirectories(const LoggedObservation& record);
  bool HasChangedFile() const;

  const std::filesystem::path working_directory_ = std::filesystem::current_path();
  std::map<std::string, uint64_t> data_stamps_;  // By absolute path.
  std::set<std::string> missing_paths_;          // Those of them that this host lacks.
  std::set<std::filesystem::path> origin_directories_;
  // These outlast a change of the id, since the log has a tested path only once.
  std::map<std::string, bool> path_existences_;
  // At first, the files may have changed since an earlier script, whose workers may still run.
  bool may_have_missed_change_ = true;
  bool is_full_ = false;
  uint64_t version_id_ = 0;
  TimePoint version_time_ = GetMonotonicTime();
  Duration check_time_{};  // Since version_time_.
};

}  // namespace metacomm::python
