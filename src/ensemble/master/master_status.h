// The two files through which the master and the commands communicate (docs/running.md).
#pragma once

#include <deque>

#include "ensemble/master/master_node.h"

namespace metacomm {

// The operator's settings in control.json.
struct OperatorControl {
  bool is_paused = false;
  bool is_cancelled = false;
  bool accepts_loss = false;
  std::set<std::string> excluded_hosts;
  uint64_t retry_generation = 0;
};

// Returns the defaults if the file does not exist.
OperatorControl ReadOperatorControl(const std::string& output_directory);

// Builds master_status.json. Counters that the log does not have continue from the previous master's file.
class MasterStatus {
 public:
  explicit MasterStatus(const ProcessContext& context);

  void RecordSave();
  // `node` and `state` are null until the log is open.
  std::string Format(const std::string& run_state, const std::string& message, const MasterNode* node,
                     const LogState* state);
  // Logs a failure instead of throwing: the run does not depend on the file.
  // A synced copy is written every few seconds, and with `must_sync`. May run beside the other methods.
  void Write(const std::string& contents, bool must_sync);

  uint64_t retry_generation = 0;  // The latest that has been applied.
  uint64_t conversion_refusal_count = 0;

 private:
  // Saved counts by site at one time.
  struct Sample {
    TimePoint time;
    std::vector<uint64_t> saved_counts;
  };

  const ProcessContext& context_;
  uint64_t previous_duplicate_count_ = 0, previous_reissue_count_ = 0;
  std::map<std::string, uint64_t> previous_saved_counts_;
  std::map<std::string, std::pair<uint64_t, uint64_t>> dispatcher_counters_;  // Deaths and re-issues.
  std::optional<double> first_saved_at_, last_saved_at_;
  std::deque<Sample> samples_;
  TimePoint next_sync_time_;
};

}  // namespace metacomm
