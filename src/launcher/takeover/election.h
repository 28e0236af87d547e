// Decides which holder of the log runs the master (docs/internals/replication.md). No I/O.
// A wrong decision costs only time: the log itself admits one master at a time.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "launcher/config/job_outcome.h"
#include "liveness/running_clock.h"
#include "result_log/state/holder_set.h"
#include "wire/process_record.h"

namespace metacomm {

enum class HolderPhase : uint8_t {
  kUndecided,  // An origin that has just started, and looks for a master.
  kFollowing,
  kStartingMaster,
  kServingMaster,
  kFrozenMaster,  // Its master process has stopped responding.
  kStopping,
};

// What the agent of each holder tells the others, several times a second.
struct HolderReport {
  HolderIndex index = kOriginHolder;
  uint64_t start_time = 0;  // Unix time in microseconds. Of two origins, the later one replaces the earlier.
  uint64_t session = 0;     // Of the launch plan; 0 for a manual start.
  std::string host;
  HolderPhase phase = HolderPhase::kFollowing;
  uint64_t promised_epoch = 0;
  uint64_t synced_epoch = 0;
  uint64_t synced_position = 0;
  bool is_voter = false;
  std::string obstacle;  // Why it cannot run the master; empty if it can.
  bool has_seen_master = false;
  bool has_timed_out = false;  // It has heard of no responsive master for the timeout.
  uint64_t latest_origin_start_time = 0;
  bool has_launcher = false;          // `metacomm run` is attached to its directory.
  std::optional<JobOutcome> outcome;  // Ends the run on every holder.
  METACOMM_FIELDS(index, start_time, session, host, phase, promised_epoch, synced_epoch, synced_position,
                  is_voter, obstacle, has_seen_master, has_timed_out, latest_origin_start_time, has_launcher,
                  outcome)

  bool IsResponsiveMaster() const {
    return phase == HolderPhase::kStartingMaster || phase == HolderPhase::kServingMaster;
  }
};

class Election {
 public:
  static constexpr Duration kReportInterval = 100ms;
  // How long an origin waits for the reports of holders that neither answer nor refuse.
  static constexpr Duration kDiscoveryTimeout = 1s;

  // `identity` has the index, start_time, session and host.
  Election(HolderReport identity, size_t holder_count, Duration timeout, TimePoint now);

  void HandleReport(const HolderReport& report);
  // Bytes have arrived from a holder, or a connection has failed. `start_time` is that of its report, or 0.
  void HandleSignOfLife(HolderIndex index, uint64_t start_time);
  void HandleUnreachable(HolderIndex index, uint64_t start_time);
  // The agents of another session are about to be replaced.
  bool IsSameSession(const HolderReport& report) const {
    return report.session == own_.session || report.session == 0 || own_.session == 0;
  }

  // The state of this holder's process. `heartbeat_count` is 0 until a master serves, and then changes.
  void SetProcessState(const HolderMemory& memory, uint8_t heartbeat_count);
  void SetObstacle(std::string obstacle) { own_.obstacle = std::move(obstacle); }
  void SetLauncher(bool has_launcher) { own_.has_launcher = has_launcher; }
  // This holder's master has ended, and is not to be restarted.
  void ResignAsMaster();
  // `outcome` goes to the other holders. Without it they go on, and elect another master if needed.
  void AnnounceStop(const std::optional<JobOutcome>& outcome);
  // Call it about every kReportInterval, and after each event.
  void AdvanceTime(TimePoint now);

  const HolderReport& report() const { return own_; }
  bool IsMaster() const { return is_master_; }
  // The responsive master, this holder's included; otherwise null.
  const HolderReport* FindMaster() const;
  // This holder and those that it hears, by index.
  std::map<HolderIndex, const HolderReport*> GetHolders() const;
  // Whether this is an origin, and a later one has joined the job.
  bool IsSuperseded() const;
  // As a holder has announced it. A later master clears it.
  const std::optional<JobOutcome>& announced_outcome() const { return announced_outcome_; }

 private:
  struct Peer {
    HolderReport report;
    TimePoint heard_time;  // On clock_.
  };

  bool IsElected() const;

  HolderReport own_;
  const Duration timeout_;
  RunningClock clock_;
  std::map<HolderIndex, Peer> peers_;
  std::map<HolderIndex, bool> is_discovered_;
  std::optional<JobOutcome> announced_outcome_;
  const TimePoint start_time_;
  TimePoint announcement_time_;
  TimePoint master_time_;     // When a responsive master was last heard of.
  TimePoint heartbeat_time_;  // When heartbeat_count_ changed.
  uint8_t heartbeat_count_ = 0;
  bool is_master_ = false;
};

}  // namespace metacomm
