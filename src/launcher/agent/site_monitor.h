// What an agent concludes from its connections to the gateways of its site, without a supervisor: that a
// spare gateway is needed, and that the run is gone. No I/O.
#pragma once

#include "liveness/running_clock.h"
#include "wire/job_description.h"
#include "wire/run_state.h"

namespace metacomm {

class SiteMonitor {
 public:
  static constexpr Duration kUpdateInterval = 100ms;

  // `master_silence` has passed before `now`.
  SiteMonitor(const JobDescription& job, SiteIndex site, const std::string& host, TimePoint now,
              Duration master_silence = {});

  // A gateway sends its state first on each connection.
  void HandleRunState(size_t gateway_index, const RunState& state);
  void HandleDisconnection(size_t gateway_index) { gateways_.at(gateway_index).state.reset(); }
  // Call every kUpdateInterval. Unless `counts_masters`, a gateway's master may be a stale one on this host.
  // With `expects_master`, this host hears a master, so a gateway that has none is of no use.
  void AdvanceTime(TimePoint now, bool counts_masters = true, bool expects_master = false);

  // Whether too few of the gateways before this spare have answered for a while. Each spare waits longer than
  // the one before it, so one loss starts one spare.
  bool IsSpareNeeded(size_t gateway_index) const;
  // Set shortly after a gateway has announced the end; workers that heard it have finished by then.
  std::optional<RunState> GetFinalState() const;
  // Returns those that every connected gateway has lost, or nullopt if none is connected.
  std::optional<LostSites> FindLostSites() const;
  // Whether only its own gateway has answered since this host was away. It may have missed the end of the
  // run, or its site may be cut off.
  bool IsIsolated() const { return is_isolated_; }
  // Since a gateway has last had the master.
  Duration GetMasterSilence() const { return clock_.GetTime() - master_time_; }
  // As in RunState.
  const LaunchEnd& launch_end() const { return launch_end_; }
  // Whether `metacomm takeover` has given up the logs with `takeover_count`.
  bool IsGivenUp(uint64_t takeover_count) const { return takeover_count < takeover_count_; }
  uint64_t takeover_count() const { return takeover_count_; }
  // Says why this host should assume that it has missed the end of the run. `is_refused` tells whether the
  // master's site refuses connections.
  std::optional<std::string> DescribeLossOfRun(bool is_refused = false) const;

 private:
  struct Gateway {
    std::optional<RunState> state;  // Set while it is connected.
    TimePoint unneeded_time;        // When enough of the gateways before it were last connected.
    bool is_local = false;          // It runs on this host.
  };

  const size_t regular_count_;
  const Duration spare_timeout_, gateway_timeout_, master_timeout_;
  RunningClock clock_;
  std::vector<Gateway> gateways_;
  TimePoint gateway_time_;  // Of the latest connection to a gateway that serves the run.
  TimePoint master_time_;
  TimePoint remote_host_time_;  // Of the latest contact with another host of the site.
  bool is_isolated_ = false;
  LaunchEnd launch_end_;
  uint64_t takeover_count_ = 0;
  std::optional<RunState> final_state_;
  TimePoint end_time_;
};

}  // namespace metacomm
