// The files that a member is taken to read when the observer cannot see its processes.
#pragma once

#include <unistd.h>

#include "ensemble/observer/file_watcher.h"
#include "ensemble/observer/input_versions.h"
#include "table/member/process/reaper_process.h"

namespace metacomm {

// They are the absolute paths in the command and in the scripts that it names, transitively, unless nothing
// has read them during the attempt. See InputVersions for those that are outputs.
class PresumedInputs {
 public:
  // Files below `private_directory` are no inputs. See HostFiles for `table_directory`.
  PresumedInputs(std::string private_directory, const std::string& table_directory)
      : private_directory_(std::move(private_directory)),
        versions_(table_directory),
        marks_(table_directory, 0) {}

  void BeginAttempt(const SpawnRequest& process);
  // Appends them for an attempt of `process` that began at `start_time`, since the Unix epoch. Returns
  // AttemptReport::conflict.
  std::string ReportFiles(const SpawnRequest& process, Duration start_time, std::vector<ObservedFile>& files);

 private:
  // Returns the words of the command and its scripts. Calls `visit` for each that is the path of a shared
  // file; it returns whether the file may be one of those scripts.
  std::set<std::string> VisitPaths(const SpawnRequest& process,
                                   const std::function<bool(const std::string&, const FileState&)>& visit);

  std::string FindConflict(const std::set<std::string>& words, const FileWatcher::Events& events);

  const std::string private_directory_;
  InputVersions versions_;
  HostFiles marks_;
  const uint64_t worker_id_ = getpid();
  std::map<std::string, int> contention_counts_;  // Of successive members, by path.
  FileWatcher watcher_;
  bool has_begun_ = false;
  bool may_read_remotely_ = false;
  std::map<uint64_t, std::set<std::string>> script_words_;  // Of shared files, by stamp.
};

}  // namespace metacomm
