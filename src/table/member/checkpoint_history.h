#pragma once

#include "table/member/checkpoint_files.h"

namespace metacomm {

// Returns `path` without its digits. The files of a series, such as restart_0050 and restart_0100, share it.
std::string GetSeriesName(std::string path);

// The versions that one attempt has written of its checkpoint files. They show which files the model replaces
// together (docs/internals/checkpoints.md). All times are modification times. No I/O.
class CheckpointHistory {
 public:
  // `files` were staged or restored by `start_time`.
  CheckpointHistory(const FileVersions& files, Duration start_time);

  // `files` must omit those that are still being written.
  void RecordFiles(const FileVersions& files);
  // Returns one of `files` that belongs to the previous version of another.
  std::optional<std::string> FindOutdatedFile(const FileVersions& files) const;

 private:
  struct Writes {
    uint64_t count = 0;  // In this attempt.
    std::optional<Duration> previous_time, latest_time;
    Duration first_time{};
    uint64_t size = 0;
    bool has_always_grown = true;

    void AddVersion(const FileVersion& version);
  };
  struct Series {
    Writes additions;
    bool is_replaced_in_place = false;  // Then each file has versions of its own.
  };

  bool IsOutdated(const Writes& file, const Writes& newer_file) const;

  Duration start_time_;
  FileVersions versions_;
  std::map<std::string, Writes> writes_;  // By path.
  std::map<std::string, Series> series_;
};

}  // namespace metacomm
