// The hosts of the log's holders, in a job with takeover. Their agents run the production Leadership and
// restart policy, and start masters, replicas and the commit of the end as HolderSlot does.
#pragma once

#include "launcher/takeover/leadership.h"
#include "master_process.h"

namespace metacomm::simulation {

class HolderHosts;

class HolderAgent : public Process {
 public:
  HolderAgent(HolderHosts& hosts, HolderIndex index, uint64_t session);
  void Kill(bool closes_connections) override;
  void ReceiveReport(const HolderReport& report);
  // As by a signal; the agent starts it again.
  void KillProcess();

  const Leadership& leadership() const { return leadership_; }
  MasterProcess* master() const { return stage_ == Stage::kMaster ? master_ : nullptr; }
  TimePoint report_time() const { return report_time_; }
  bool HasStopped() const { return leadership_.report().phase == HolderPhase::kStopping; }

 private:
  enum class Stage : uint8_t {
    kIdle,
    kReplica,
    kLoading,  // The master's program has not called mc_run_ensemble yet.
    kMaster,
    kPostprocessing,
    kCommittingEnd,
  };

  void UpdateProcessState();
  void HandleTimer();
  void RunProcess();
  void HandleProgramExit();
  void CommitEnd();
  void EndRun(const JobOutcome& outcome);
  void EnterStage(Stage stage, Duration duration = 0s);
  void HandleMasterExit();

  HolderHosts& hosts_;
  World& world_;
  const HolderIndex index_;
  const size_t log_node_;
  SimulatedLogCluster::Node& node_;
  Leadership leadership_;
  Stage stage_ = Stage::kIdle;
  TimePoint stage_end_time_;
  TimePoint report_time_;
  MasterProcess* master_ = nullptr;  // From kMaster on.
  RunEnd end_;
};

class HolderHosts {
 public:
  struct Host {
    HolderAgent* agent = nullptr;  // The latest one.
    int down_count = 0;            // Of the faults that keep it from running.
    bool is_frozen = false;
    bool hangs_at_start = false;  // The master's program does.
  };

  explicit HolderHosts(World& world);
  // Ends the agents, which refer to this object.
  ~HolderHosts();

  // Replaces the agents of all hosts that are up, as `metacomm run` does.
  void Launch();
  // The launches from now on have another program, and --accept-changes or --recompute.
  void ChangeProgram();
  // The host loses power, and stays down until as many calls of RestoreHost.
  void CrashHost(HolderIndex index);
  void RestoreHost(HolderIndex index);
  void SetFrozen(HolderIndex index, bool is_frozen);
  void SendReport(const HolderReport& report);
  // Shown with --verbose.
  void Trace(HolderIndex index, const std::string& event);
  // Returns the master that serves in the latest epoch, or null.
  const ResultLog* FindLog();

  size_t size() const { return hosts_.size(); }
  Host& operator[](HolderIndex index) { return hosts_[index]; }
  static size_t GetLogNode(HolderIndex index);
  SimulatedLogCluster::Node& GetNode(HolderIndex index) {
    return world.log_cluster.GetNode(GetLogNode(index));
  }
  LogDirectory GetDirectory(HolderIndex index) { return {GetNode(index).disk, "log"}; }

  World& world;
  const Duration timeout;
  const Duration load_time;              // Of the master's program.
  std::optional<int> final_exit_status;  // Of the run, once a program has exited after its ensemble.

 private:
  void StartAgent(HolderIndex index);
  void RunLog();
  void CheckCurrentCopies();

  std::vector<Host> hosts_;
  uint64_t session_ = 0;
  bool recomputes_ = false;
  bool is_launch_pending_ = false;                   // The origin has not been started in this session.
  std::map<TimePoint, CommitPoint> commit_history_;  // Of the latest master.
};

}  // namespace metacomm::simulation
