#pragma once

#include "ensemble/protocol/messages.h"

namespace metacomm {

// A dispatcher's estimate of how fast its site computes and transmits, and of how large a backlog of results
// the site may build. A computed unit cannot be recalled, so a backlog must drain before the job ends.
class ThroughputModel {
 public:
  void RecordExecutions(uint32_t count, Duration total_time);
  void RecordBacklogUpdate(const BacklogUpdate& update);
  // `remaining_time` is the master's estimate for the job, or nullopt while the master does not answer.
  void Advance(TimePoint now, uint64_t backlog_size, std::optional<Duration> remaining_time);

  // Zero until a unit has ended.
  Duration GetUnitTime() const;
  // The units per second that the path to the master accepts, if that path is what limits the site.
  std::optional<double> GetTransmitRate() const;
  bool AllowsBacklog(uint64_t backlog_size) const {
    return static_cast<double>(backlog_size) < backlog_limit_;
  }

 private:
  // Sums that decay, so that their ratio is a moving average without a bias at the start.
  double execution_count_ = 0, execution_seconds_ = 0;
  double result_count_ = 0, result_size_ = 0;
  double drained_size_ = 0, drain_seconds_ = 0;

  TimePoint previous_time_;
  double outage_backlog_size_ = 0;  // What remains of the backlog built while the master was unreachable.
  double backlog_limit_ = 1e18;
  bool is_path_limited_ = false;
};

}  // namespace metacomm
