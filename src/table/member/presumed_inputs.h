// The files that a member is taken to read when the observer cannot see its processes.
#pragma once

#include "ensemble/observer/host_files.h"
#include "table/member/process/reaper_process.h"

namespace metacomm {

// They are the absolute paths in the command and in the scripts that it names, transitively. A file is an
// output instead if it changes during the first attempt that names it, or only grows.
class PresumedInputs {
 public:
  // Files below `private_directory` are no inputs. See HostFiles for `table_directory`.
  PresumedInputs(std::string private_directory, const std::string& table_directory)
      : private_directory_(std::move(private_directory)), files_(table_directory, 0) {}

  // Appends them for an attempt of `process` that began at `start_time`, since the Unix epoch.
  void ReportFiles(const SpawnRequest& process, Duration start_time, std::vector<ObservedFile>& files);

 private:
  struct Entry {
    FileState state;
    uint64_t digest = 0, tail_checksum = 0;
    std::set<std::string> words;  // Of a script.
    bool is_output = false;
  };

  // Returns null unless `path` is a regular file.
  const Entry* UpdateEntry(const std::string& path, Duration start_time, std::vector<ObservedFile>& files);

  const std::string private_directory_;
  HostFiles files_;
  std::map<std::string, Entry> entries_;  // By path.
};

}  // namespace metacomm
