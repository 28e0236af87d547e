// Starts and restarts the processes of one site on this host, and reports their exits to the gateways.
#pragma once

#include <deque>
#include <memory>
#include <unordered_map>

#include "launcher/agent/agent_uplink.h"
#include "launcher/agent/allocation_runner.h"
#include "launcher/agent/holder_slot.h"
#include "launcher/agent/host_deadline.h"
#include "launcher/agent/master_site_probe.h"
#include "launcher/agent/site_monitor.h"
#include "launcher/process/output_pipe.h"

namespace metacomm {

// The owner of a NodeAgent calls SetOutputPaused when it has more bytes than this left to forward.
constexpr size_t kMaximumQueuedOutput = 4 << 20;

struct NodeAgentOptions {
  AgentPlan plan;
  RunIdentity run;
  Path job_directory;
  Path directory;  // For data directories and logs: the output directory, or a site's directory.
  int master_input = -1;
  // Passes the output of every process to on_output. Otherwise, only that of the master, MPI ranks and the
  // fault schedule is passed, and the rest goes to logs/<agent name>.log.
  bool shows_all_output = false;
  Path code_directory;  // For pinned code. The agents of one launch may share it.
  bool allows_takeover = true;
  uint64_t session = 0;                    // Of the launch plan; 0 for a manual start.
  std::optional<TimePoint> host_deadline;  // From --time-limit.
  bool has_started_master = false;         // An earlier agent's master may have read from master_input.
  bool hides_run = false;                  // From the gateways, which must not take it from this agent.
  uint32_t agent_id = 0;                   // These two are as in StartRequest.
  Duration master_silence{};
};

class NodeAgent {
 public:
  using Callbacks = AgentCallbacks;

  // Starts the processes from the loop, a few in each round.
  NodeAgent(EventLoop& loop, NodeAgentOptions options, Callbacks callbacks);
  ~NodeAgent();

  // Call for each child that exits; unknown ids are ignored.
  void HandleChildExit(pid_t pid, ExitCode exit);
  // From kTerminating, the agent goes on to kKilling by itself.
  void ApplyDirective(const Directive& directive);
  // Reads the job description again. If it has more sites, restarts the processes that must know them;
  // workers keep their units and results through that.
  void FollowAddedSites();
  // Lets the workers that `plan` marks as removed finish their units, and does not start them again.
  void RemoveWorkers(const AgentPlan& plan);
  // Whether it has nothing left to run after RemoveWorkers.
  bool IsRemoved() const;
  // Tells the gateways of workers that died with the previous agent.
  void ReportLostWorkers(const std::vector<ProcessId>& workers);
  // Calls on_state for every process.
  void ReportAllStates();
  void SetOutputPaused(bool is_paused);
  void SetDemand(const SiteDemand& demand) { allocations_.SetDemand(demand); }
  // A gateway that is not connected misses the frame.
  void SendToGateways(FrameType type, ByteView content);
  void SetSurveyHandler(std::function<void(const SiteSurvey&)> on_survey) {
    on_survey_ = std::move(on_survey);
  }

  // Whether it has been told to terminate and its processes have exited.
  bool IsStopped() const;
  // Whether it has ranks, and each has ended, also those of its allocations.
  bool HaveRanksEnded() const;
  bool HasRunningUnit() const;
  std::optional<TimePoint> GetHostDeadline() const;
  bool IsConnectedToGateway() const;
  bool has_ranks() const { return HasRole(options_.plan, ProcessRole::kMaster) || HasWorkers(options_.plan); }
  // As SiteMonitor::DescribeLossOfRun. Empty while this host has the master, or its holder hears one.
  std::optional<std::string> DescribeLossOfRun() const;
  bool is_mpi_job() const { return directive_.mode == ProcessMode::kMpi; }
  bool is_ensemble() const { return directive_.mode == ProcessMode::kEnsemble; }
  bool is_stopping() const { return directive_.stop_stage != StopStage::kRunning; }
  // Null if it has no connections to the gateways.
  const SiteMonitor* site_monitor() const { return site_monitor_ ? &*site_monitor_ : nullptr; }
  // Duration::max() without a site_monitor.
  Duration GetMasterSilence() const;
  const JobDescription& job() const { return job_; }
  const std::vector<HolderSlot*>& holder_slots() const { return holder_slots_; }

 private:
  struct Process;

  Process& AddProcess(const ProcessRange& range, ProcessRole role, uint32_t index);
  SiteClient::Callbacks MakeGatewayCallbacks();
  void FollowSite();
  bool HasLiveMaster() const;
  // Whether this host runs a master that cannot commit.
  bool HasStaleMaster() const;
  // These two serve [mpi_reissue] (wire/rank_restart.h).
  void ReportRanks();
  void RestartRank(ProcessId dead);
  bool IsRemovedWorker(const Process& process) const;
  void CreateHolderSlot(Process& process);
  void QueueStart(Process& process);
  void StartQueuedProcesses();
  void StartProcess(Process& process);
  // Ends the incarnations that have exited, unless other processes of their groups are still awaited.
  void FinishExitedProcesses();
  bool AwaitsProcessGroup(const Process& process, ExitCode exit) const;
  bool HasRemainingProcesses(Process& process);
  // Under [mpi_reissue], until the rank has said hello to rank 0.
  void KillFrozenRank(Process& process) const;
  void HandleProcessExit(Process& process, ExitCode exit);
  void FinishIncarnation(Process& process, ExitCode exit);
  // Returns whether the saved count changed.
  bool ReadMasterStatus(const Path& output_directory, ProcessState& state);
  void ReportExitToGateways(const Process& process);
  void ScheduleRestart(Process& process);
  void ReadRecord(Process& process);
  void SetJobMode(ProcessMode mode);
  bool RouteOutput(Process& process, int stream, std::string_view text, bool is_forced);
  void WriteLog(const ProcessState& state, std::string_view text);

  EventLoop& loop_;
  NodeAgentOptions options_;
  Callbacks callbacks_;
  std::function<void(const SiteSurvey&)> on_survey_;
  JobDescription job_;
  Directive directive_;
  std::unique_ptr<AgentUplink> site_client_;
  std::optional<MasterSiteProbe> master_site_probe_;
  std::optional<SiteMonitor> site_monitor_;  // Set with site_client_.
  AllocationRunner allocations_;
  std::optional<HostDeadline> host_deadline_;  // If it has workers.
  std::vector<std::string> worker_variables_;
  std::vector<std::unique_ptr<Process>> processes_;
  std::unordered_map<pid_t, Process*> running_processes_;
  std::map<pid_t, ExitCode> pending_exits_;  // These processes still count as running.
  std::vector<HolderSlot*> holder_slots_;
  std::deque<Process*> start_queue_;
  uint32_t adopted_count_ = 0;
  Incarnation minimum_incarnation_ = 0;
  TimePoint last_exit_time_;
  uint64_t saved_count_ = 0;
  bool is_output_paused_ = false;
  FileDescriptor log_;
};

}  // namespace metacomm
