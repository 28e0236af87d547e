#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/clock.h"
#include "table/member/staging/worker_directories.h"

namespace metacomm {

// Finds out whether a model's writes may have failed for lack of space or quota. Many models ignore such an
// error and exit with status 0.
class StorageMonitor {
 public:
  // `directories` must outlive this object. The workers of a host tell each other of a
  // fault through the time of the file `marker_path`, because removing one attempt's files hides the fault
  // from the others.
  StorageMonitor(const WorkerDirectories& directories, std::string marker_path)
      : directories_(directories), marker_path_(std::move(marker_path)) {}

  // Returns false if the attempt must not start: a fault that ended before the next probe would go unnoticed.
  bool BeginAttempt();
  // Tries a write in each directory that the attempt uses, unless that was done within `max_age`. Returns
  // whether the attempt has had a fault.
  bool ProbeStorage(Duration max_age);
  // Records a fault if a file system that the attempt uses has become nearly full. The process that fills it
  // may remove its file at once, so only the approach is certain to be seen.
  void SampleFreeSpace();
  // The time that a fast writer needs for the smallest free space in the latest sample, within bounds.
  Duration GetSampleInterval() const;
  // For an attempt that failed, perhaps because it could not even create a file.
  void ProbeScratchDirectory();
  // Describes the first fault since BeginAttempt that any worker of the host has found.
  std::optional<std::string> FindFault() const;
  // Whether the files in one of the directories take more than half of its file system.
  bool IsAttemptOversized() const;

 private:
  void ProbeDirectory(const std::string& directory);
  bool HasMarkerChanged() const;
  void RecordFault(std::string description);

  const WorkerDirectories& directories_;
  std::string marker_path_;
  std::chrono::system_clock::time_point start_time_;
  TimePoint probe_time_;
  std::optional<TimePoint> start_probe_time_;  // Of the latest probe before an attempt.
  std::optional<std::string> fault_;
  std::map<std::string, uint64_t> free_sizes_;  // By directory, in the latest sample.
};

}  // namespace metacomm
