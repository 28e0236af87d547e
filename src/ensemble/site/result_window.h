#pragma once

#include "ensemble/protocol/messages.h"

namespace metacomm {

// A computed unit cannot be recalled, so a site computes no further ahead than its path can deliver well
// before the other sites finish, or than keeps that path busy.
class ResultWindow {
 public:
  // The references must outlive the window.
  ResultWindow(const SiteDirective& directive, const SchedulerTimings& timings)
      : directive_(directive), timings_(timings), result_path_(timings) {}

  // As in Lease::window_scale.
  void SetScale(double scale) { window_scale_ = scale; }
  // The master has acknowledged `size` bytes. It takes effect with the next UpdatePath.
  void RecordDelivery(uint64_t size) { delivered_size_ += size; }
  void UpdatePath(uint64_t backlog_size, Duration round_trip_time, TimePoint now) {
    result_path_.RecordProgress(backlog_size, std::exchange(delivered_size_, 0), round_trip_time, now);
  }
  // Call it at each check. Returns SiteLoad::backlog_delay.
  Duration JudgeBacklog(uint64_t backlog_size, bool is_outage, TimePoint now);

  // Uses the counts of workers and assigned units in `load`.
  uint64_t CountStartableUnits(const SiteLoad& load, uint64_t backlog_size, Duration round_trip_time) const;
  PathRate GetRate() const { return result_path_.GetRate(); }

 private:
  const SiteDirective& directive_;
  const SchedulerTimings& timings_;
  TransferModel result_path_;
  uint64_t delivered_size_ = 0;       // Since result_path_ was updated.
  uint64_t outage_backlog_size_ = 0;  // What remains of the results that an outage has left.
  double window_scale_ = 1;
};

}  // namespace metacomm
