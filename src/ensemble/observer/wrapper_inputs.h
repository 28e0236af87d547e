// The files that the script around a linked program reads, as in `cat rain.txt | ./model`.
#pragma once

#include "ensemble/observer/command_tracer.h"
#include "ensemble/observer/observed_files.h"

namespace metacomm {

class WrapperInputs {
 public:
  explicit WrapperInputs(const std::string& log_path) : log_(log_path) {}

  // What the wrapper has used since the previous call. The rank's observer must count these as read.
  struct Paths {
    std::vector<std::string> read_paths;
    std::vector<std::string> program_paths;  // Those of the former that are code.
    std::string untraced_reason;
  };
  Paths TakeNewPaths();
  // Adds a second version of each input that has changed between the wrapper's read and the observer's.
  void AddEarlierVersions(std::vector<ObservedFile>& files);

 private:
  PathLogReader log_;
  std::set<std::string> written_paths_;
  std::map<std::string, uint64_t> stamps_;  // Of the paths that were taken, until their report.
};

}  // namespace metacomm
