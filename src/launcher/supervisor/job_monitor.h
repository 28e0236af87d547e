// Follows the states that agents report, decides how the job ends, and steps through the stop. No I/O.
#pragma once

#include <map>
#include <set>

#include "launcher/agent/process_state.h"
#include "status/job_status.h"

namespace metacomm {

struct JobMonitorOptions {
  ProcessMode mode = ProcessMode::kUnknown;
  Duration drain_timeout = 2s;  // For workers to deliver their results after an interruption.
  Duration linger = 0s;         // For processes that are not supervised here to learn that the job has ended.
  // An earlier supervisor has run this ensemble, so processes that cannot start now do not end it.
  bool is_continuation = false;
  // The holder whose directory gets the outcome, if the agents include those of other holders.
  std::optional<uint32_t> holder_index;
  std::set<std::string> dispensable_sites;  // An ensemble starts although their agents cannot be reached.
};

class JobMonitor {
 public:
  JobMonitor(const std::vector<AgentPlan>& agents, const JobMonitorOptions& options);

  // Ignores a process that is not in the plan.
  void UpdateProcess(size_t agent_index, const ProcessState& state);
  // An attempt to start or reach the agent has failed, `failure_count` times in a row.
  void RecordAgentFailure(size_t agent_index, uint32_t failure_count, const std::string& reason);
  // The agent's processes have died with it, and a new agent is about to start them again. Returns the
  // workers of an ensemble among them.
  std::vector<ProcessId> RecordAgentReplacement(size_t agent_index);
  // Whether the agent has MPI ranks, and each has ended and will not be restarted.
  bool HaveMpiRanksEnded(size_t agent_index) const;
  // Starts the stop. The first outcome is kept.
  void EndJob(const JobOutcome& outcome);
  // Like EndJob, but workers get no time to deliver their results. The other processes stop after `linger`.
  void EndJobWithoutDrain(const JobOutcome& outcome, Duration linger = 0s);
  // The master has moved, so every process has been started before, and a host that is away ends nothing.
  void RecordMasterMove() { has_master_moved_ = true; }
  // A second interruption skips the drain.
  void InterruptJob();
  // The end of the ranks then ends nothing: this host may yet have to run the master's program.
  void AwaitCommittedEnd() { awaits_committed_end_ = true; }

  // Call often. Returns what every agent should be told.
  Directive UpdateDirective(TimePoint now);
  // Messages for the user since the last call.
  std::vector<std::string> TakeWarnings() { return std::exchange(warnings_, {}); }

  const std::optional<JobOutcome>& outcome() const { return outcome_; }
  ProcessMode mode() const { return directive_.mode; }
  // Changes whenever ListProcesses would.
  uint64_t revision() const { return revision_; }
  // The running masters, workers, gateways and replicas, as in `metacomm status --json`.
  std::vector<ProcessStatus> ListProcesses() const;
  // By site: why its batch system has not granted an allocation.
  std::map<std::string, QueueReason> ListPendingReasons() const;
  // By site whose latest requests for an allocation have failed: the last cause, or "" during another
  // request.
  std::map<std::string, std::string> ListRequestFailures() const;
  LostSites ListLostSites() const;
  // 0 if the master has not been started here.
  Incarnation GetMasterIncarnation() const;

 private:
  struct Entry {
    const AgentPlan* agent;
    ProcessState state;
    bool is_unreachable = false;  // Its agent has not answered for a long time.
  };
  // The processes of one planned role at one site, by index. A holder of the log may have the other role.
  using GroupKey = std::pair<ProcessRole, std::string>;
  using Group = std::map<uint32_t, Entry>;

  template <typename Function>
  void ForEachProcessOf(size_t agent_index, Function function);
  static std::string DescribeFailure(const Entry& entry);
  void AddWarning(const Entry& entry);
  void CheckMaster(const Entry& master);
  void CheckStartFailures(const Group& group);
  void CheckRanks();
  bool IsDrained() const;

  const std::vector<AgentPlan>& agents_;
  JobMonitorOptions options_;
  std::map<GroupKey, Group> groups_;
  Directive directive_;
  std::optional<JobOutcome> outcome_;
  std::optional<JobOutcome> first_rank_failure_;
  std::optional<TimePoint> end_time_;
  bool reissues_workers_ = false;
  bool always_lingers_ = false;
  bool has_master_moved_ = false;
  bool awaits_committed_end_ = false;
  uint64_t revision_ = 1;
  uint64_t checked_revision_ = 0;
  std::vector<std::string> warnings_;
  std::map<GroupKey, uint32_t> warning_counts_;
};

}  // namespace metacomm
