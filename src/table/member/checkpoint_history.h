#pragma once

#include <deque>

#include "table/member/checkpoint_files.h"

namespace metacomm {

// Returns `path` without its digits. The files of a series, such as restart_0050 and restart_0100, share it.
std::string GetSeriesName(std::string path);
// Whether two writes that are `pause` apart seem to belong to one version of a model with this `period`.
bool IsShortPause(Duration pause, Duration period);

// The pauses between a model's writes suggest that `newer_path` ends a version, and the order of its first
// writes that it begins one. In the second case `older_path` is outdated.
struct AmbiguousFilePair {
  std::string older_path, newer_path;
};

// The versions that one attempt has written of its checkpoint files. They show which files the model replaces
// together (docs/internals/checkpoints.md). All times are modification times. No I/O.
class CheckpointHistory {
 public:
  // `files` were staged or restored by `start_time`.
  CheckpointHistory(const FileVersions& files, Duration start_time);

  // The model is known to begin each version with this file, however long it pauses after it.
  void SetFirstPath(std::string path) { first_path_ = std::move(path); }
  // `files` must omit those that are still being written.
  void RecordFiles(const FileVersions& files);
  // Returns one of `files` that belongs to the previous version of another.
  std::optional<std::string> FindOutdatedFile(const FileVersions& files) const;
  // Prefers a pair whose older file does not grow.
  std::optional<AmbiguousFilePair> FindAmbiguousPair(const FileVersions& files) const;

  // In the next three, the files of a series count as versions of one file.
  uint64_t CountWrites(const std::string& path) const;
  // Whether the attempt has written the file once, and did not start with it.
  bool IsNewFile(const std::string& path) const;
  // Whether the attempt has written the file twice or more, each time with a larger size.
  bool IsGrowingFile(const std::string& path) const;

 private:
  struct Writes {
    uint64_t count = 0;          // In this attempt.
    std::deque<Duration> times;  // Of the latest versions. The first may be that of a staged or restored one.
    Duration first_time{};
    uint64_t size = 0;
    bool has_always_grown = true;

    void AddVersion(const FileVersion& version);
    bool IsGrowing() const { return count > 1 && has_always_grown; }
    Duration GetPreviousTime() const { return times[times.size() - 2]; }
  };
  struct Series {
    Writes additions;
    bool is_replaced_in_place = false;  // Then each file has versions of its own.
  };

  const Writes& GetWrites(const std::string& path) const;
  // Returns a pair of `files` whose writes satisfy `predicate`. Its newer file has two versions or more.
  template <typename Predicate>
  std::optional<AmbiguousFilePair> FindPair(const FileVersions& files, const Predicate& predicate) const;
  Duration GetTolerance(const Writes& newer_file) const;
  bool IsOutdated(const Writes& file, const Writes& newer_file) const;
  bool IsOutdatedAfterRepeatedWrites(const Writes& file, const Writes& newer_file) const;
  bool IsAmbiguous(const Writes& file, const Writes& newer_file) const;

  Duration start_time_;
  std::string first_path_;
  FileVersions versions_;
  std::map<std::string, Writes> writes_;  // By path.
  std::map<std::string, Series> series_;
};

}  // namespace metacomm
