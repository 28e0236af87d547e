#pragma once

#include "ensemble/site/gateway_environment.h"
#include "ensemble/site/site_state.h"
#include "ensemble/site/worker_pool.h"

namespace metacomm {

// A dispatcher's session with the master. Its first report is a snapshot, and each later one has what
// changed.
class MasterSession {
 public:
  using SendFunction = std::function<void(const SessionId& session, const Message& message)>;

  // The references must outlive the session.
  MasterSession(const ProcessContext& context, uint64_t term, SiteState& state, WorkerPool& pool,
                DispatcherEnvironment& environment, const SchedulerTimings& timings, SendFunction send);

  // Ends the session. The next one begins at `start_time`.
  void EndSession(std::optional<TimePoint> start_time);
  // Returns false for a message of an earlier session.
  bool AcceptMessage(const SessionId& session, TimePoint now);
  bool IsMasterResponsive(TimePoint now) const;
  // Sends pending_report(), completed from the site's state and `load`, unless it says nothing new and no
  // heartbeat is due. Ends the leases on the units that it returns.
  // Executions below `min_age` are left out.
  void SendReport(SiteLoad load, Duration min_age, TimePoint now);

  // See SiteHello. It applies until the master has answered.
  void SetFirstAfterRestart() { is_first_after_restart_ = true; }
  void RecordTransfer(uint64_t size, TimePoint now) {
    received_size_ += size;
    transfer_time_ = now;
  }
  // A change causes no report of its own.
  DispatcherTotals& totals() { return totals_; }
  SiteReport& pending_report() { return report_; }
  TimePoint GetHeartbeatTime() const { return report_time_ + timings_.heartbeat_interval; }
  Duration round_trip_time() const { return round_trip_time_; }

 private:
  void DescribeChanges(Duration min_age, TimePoint now);

  const ProcessContext& context_;
  const uint64_t term_;
  SiteState& state_;
  WorkerPool& pool_;
  DispatcherEnvironment& environment_;
  const SchedulerTimings& timings_;
  SendFunction send_;

  SessionId id_;
  std::optional<TimePoint> start_time_;
  bool is_open_ = false;
  bool is_first_after_restart_ = false;
  TimePoint contact_time_, report_time_, link_report_time_;
  Duration round_trip_time_{};
  uint64_t received_size_ = 0;
  TimePoint transfer_time_;  // When that last grew.
  DispatcherTotals totals_;
  SiteReport report_;
  // What the master has been told.
  SiteLoad reported_load_;
  RangeSet reported_queue_;
  std::vector<uint64_t> reported_executions_;  // Ascending.
  std::optional<std::vector<QuarantinedWorkers>> reported_quarantine_;
};

}  // namespace metacomm
