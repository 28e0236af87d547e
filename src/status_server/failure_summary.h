#pragma once

#include <mutex>

#include "base/clock.h"
#include "launcher/config/host.h"

namespace metacomm {

// The largest groups of a job's failures, read from its log. Thread-safe.
class FailureSummary {
 public:
  explicit FailureSummary(Path output_directory) : output_directory_(std::move(output_directory)) {}

  // Returns {group_count, groups: [{count, units, hosts, host_count, unit_id, message}]}. It spends at most a
  // twentieth of the time reading the log, and otherwise repeats its last result.
  Json GetGroups();

 private:
  Path output_directory_;
  std::mutex mutex_;
  Json document_;
  TimePoint next_read_time_;
};

}  // namespace metacomm
