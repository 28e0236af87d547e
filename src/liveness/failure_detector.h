// One gateway's judgement of which ranks of its site are alive. No I/O.
//
// A gateway that has not heard a rank for a while asks the site's other gateways, and counts their answers
// as activity. A rank that none of them has heard for LivenessTiming::rank_timeout is dead. No decision
// waits for an answer, so a dead or paused gateway delays nothing.
#pragma once

#include <deque>

#include "liveness/liveness_timing.h"
#include "liveness/running_clock.h"
#include "wire/identity.h"

namespace metacomm {

// Between the gateways of one site.
struct LivenessReport {
  std::vector<ProcessId> members;          // Processes that the receiver should monitor too.
  std::vector<ProcessId> suspects;         // The sender has not heard these lately.
  std::map<ProcessId, Duration> silences;  // The answer to `suspects`: the time since each was last heard.
  METACOMM_FIELDS(members, suspects, silences)

  bool empty() const { return members.empty() && suspects.empty() && silences.empty(); }
};

// Which other gateways this one can reach.
enum class Connectivity : uint8_t {
  kNormal,          // One of its own site or, if the site has no other, any.
  kOtherSitesOnly,  // None of the other gateways of its own site.
  kNone,            // None but those on its own host.
};

class FailureDetector {
 public:
  struct TickOutcome {
    std::vector<ProcessId> dead;
    LivenessReport report;  // For every other gateway of the site.
  };

  FailureDetector(const LivenessTiming& timing, TimePoint now);

  // Returns false if the process is known to have exited. A process that was declared dead is revived.
  bool HandleConnection(ProcessId process, TimePoint now);
  void RecordActivity(ProcessId process, TimePoint now);
  // Monitors a rank that is known to have run, under incarnation 0 until its real one is known.
  void MonitorRank(Rank rank);
  // Returns true if the process has neither exited nor been declared dead before.
  bool HandleExit(ProcessId process);

  // The process's agent has judged it dead. Returns as HandleExit.
  bool HandleSilence(ProcessId process);

  // Returns the answer for the report's sender, which may be empty.
  LivenessReport HandleReport(const LivenessReport& report, TimePoint now);
  // For a gateway that has just started.
  LivenessReport GetFullReport() const;

  // Call every tick_interval, after the activity up to `now`.
  TickOutcome Tick(TimePoint now, Connectivity connectivity);

 private:
  struct Member {
    std::optional<TimePoint> heard_at;  // By this gateway.
    TimePoint activity_time;  // On clock_: the latest from any source, or when no rank could be heard.
    TimePoint evidence_time;  // The start of its timeout, which this gateway's pauses make later.
  };
  enum class Ending : uint8_t { kSilent, kExited };

  void AddMember(ProcessId process);
  void RecordEnding(ProcessId process, Ending ending);
  bool IsIsolated(Connectivity connectivity);

  const LivenessTiming timing_;
  RunningClock clock_;
  std::map<ProcessId, Member> members_;
  TimePoint oldest_evidence_time_ = clock_.GetTime();  // No member's evidence_time is earlier.
  std::vector<ProcessId> new_members_;
  std::map<ProcessId, Ending> endings_;
  std::deque<ProcessId> ending_order_;
  TimePoint last_rank_time_ = clock_.GetTime();       // When any rank was last heard.
  TimePoint pause_time_;                              // The end of this gateway's latest long pause.
  TimePoint last_connected_time_ = clock_.GetTime();  // When this gateway last had contact with its site.
};

}  // namespace metacomm
