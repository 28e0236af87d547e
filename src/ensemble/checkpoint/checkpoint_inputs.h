// The files on which a checkpoint depends (docs/internals/checkpoints.md).
#pragma once

#include <map>

#include "ensemble/observer/observed_files.h"

namespace metacomm {

// What the running attempt, and those that it continues, have used. Paths are absolute.
class CheckpointInputs {
 public:
  // The files that the process has read outside its units, as the observer reports them.
  void AddSetupFiles(const std::vector<ObservedFile>& files);
  void BeginAttempt(TimePoint now);
  // The copies that were staged for the attempt, which the observer does not see: digests by target.
  void SetStagedFiles(std::map<std::string, uint64_t> digests) { staged_digests_ = std::move(digests); }

  // Returns the list to store with a checkpoint.
  Bytes DescribeInputs(const AttemptSnapshot& snapshot) const;
  // Makes the files of a stored list those of the running attempt. Returns false if the attempt must not
  // continue that checkpoint.
  bool AdoptInputs(const SharedBytes& input_list);
  // Whether the file has appeared or changed since the first of the continued attempts began, none of which
  // has read it. They may have looked for it, or listed its directory.
  bool IsLateFile(const std::string& path, Duration change_time) const;
  bool HasLateFile(const AttemptSnapshot& snapshot) const;

 private:
  struct SetupFile {
    uint64_t digest = 0;
    Duration change_time{};
  };
  // Of the continued checkpoint. Times are since the Unix epoch.
  struct Origin {
    std::set<std::string> paths;
    Duration process_start_time{}, attempt_start_time{};
    bool are_times_comparable = true;
  };

  const Duration start_time_ = std::chrono::system_clock::now().time_since_epoch();
  std::map<std::string, SetupFile> setup_files_;
  TimePoint attempt_start_time_;
  std::map<std::string, uint64_t> staged_digests_;
  std::optional<Origin> origin_;
};

}  // namespace metacomm
