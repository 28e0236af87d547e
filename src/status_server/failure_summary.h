#pragma once

#include <mutex>

#include "base/clock.h"
#include "export/failure_groups.h"
#include "launcher/config/host.h"

namespace metacomm {

// The largest groups of a job's failures, read from its log. Thread-safe.
class FailureSummary {
 public:
  explicit FailureSummary(Path output_directory) : output_directory_(std::move(output_directory)) {}

  // Returns {group_count, groups: [{count, stage, unit_id, message}]}. It spends at most a
  // twentieth of the time reading the log, and otherwise repeats its last result.
  Json GetGroups();
  // Returns {column_names, units: [{unit_id, cells, host, message}], remaining_count}: the next few hundred
  // units, from `first_unit_id` on, of the group that has the unit `group_unit_id`. Throws kNotFound if none
  // has.
  Json GetUnits(const std::string& stage_name, uint64_t group_unit_id, uint64_t first_unit_id);

 private:
  struct Group {
    FailureGroup failures;
    std::shared_ptr<RunResults> results;
    std::string stage_name;  // Empty unless the job is a study.
  };

  void RefreshGroups();

  Path output_directory_;
  std::mutex mutex_;
  std::vector<Group> groups_;
  TimePoint next_read_time_;
};

}  // namespace metacomm
