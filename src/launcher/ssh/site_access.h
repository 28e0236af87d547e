// How many ssh connections to one site may be in progress; no I/O. Repeated authentication failures lock
// accounts, so a site gets one connection until that has succeeded, and a growing delay after a rejection.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/clock.h"

namespace metacomm {

// Returns the line of ssh's standard error that says that the user's or the host's key was rejected, or "".
std::string FindAuthenticationFailure(std::string_view error_output);
// Whether ssh has failed by itself and given no cause, as with -q. That may be a rejection, and counts as
// one.
bool IsSilentSshFailure(int exit_status, std::string_view error_output);
// The delay after `rejection_count` authentication failures in a row.
Duration GetRejectionDelay(uint32_t rejection_count);

class SiteAccess {
 public:
  // An attempt that takes longer is waiting for a silent host, and does not hold back the others.
  static constexpr Duration kHandshakeDuration = 3s;

  bool MayStartAttempt(TimePoint now) const;
  // Each attempt ends with one of the three calls that follow.
  void StartAttempt(TimePoint now);
  void RecordSuccess(TimePoint now);
  void RecordFailure();
  // `is_repeated`: the previous attempt at the same host was rejected too.
  void RecordRejection(TimePoint now, bool is_repeated);
  // A connection that had succeeded has closed.
  void RecordDisconnection() { --connection_count_; }

  // In a row. While another host is connected, each host counts once, since it alone may be at fault.
  uint32_t rejection_count() const { return rejection_count_; }
  bool has_succeeded() const { return success_time_.has_value(); }

 private:
  size_t attempt_count_ = 0;
  size_t connection_count_ = 0;
  uint32_t failure_count_ = 0;
  uint32_t rejection_count_ = 0;
  std::optional<TimePoint> success_time_;
  std::optional<TimePoint> first_attempt_time_;  // Since the last success or rejection.
  bool was_last_rejected_ = false;
  TimePoint resume_time_;
};

}  // namespace metacomm
