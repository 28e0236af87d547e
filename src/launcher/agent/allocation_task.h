#pragma once

#include "launcher/agent/node_agent.h"
#include "liveness/running_clock.h"

namespace metacomm {

// The agent of the workers on one node of an allocation, under srun or in a pilot.
//
// A batch system does not end a job whose submit host has failed. Its workers are still of use while they
// reach a gateway and get units, so a task gives up only when it has neither directives nor work.
class AllocationTask {
 public:
  struct Options {
    NodeAgentOptions agent;  // See PlanTaskAgent.
    uint32_t index = 0;
    std::string job_id;
    Duration idle_timeout{};
  };
  // The way to the agent on the submit host.
  struct Channel {
    std::function<void(AgentMessageType, const Bytes&)> send_message;
    // Is also the opportunity to write what is queued.
    std::function<size_t()> get_queued_size;
    std::function<void()> on_finished;  // The workers have exited. It may be called repeatedly.
  };

  AllocationTask(EventLoop& loop, Options options, Channel channel);

  void HandleDirective(const Directive& directive);
  // The batch system is ending the job, or only this step.
  void HandleTermination();
  // Until this call, it finishes only if it is abandoned.
  void AllowExit() { may_exit_ = true; }
  bool IsStopped() const { return agent_.IsStopped(); }
  // Makes the agent request the successor now.
  void AnnounceEnd() { is_ending_ = true; }
  void HandleChildExit(pid_t pid, ExitCode exit) { agent_.HandleChildExit(pid, exit); }
  // The workers' processes, for a signal that the batch system has sent only to this one.
  std::vector<pid_t> ListWorkers() const;
  // Whether it has stopped without its agent, so that nobody releases the allocation.
  bool is_abandoned() const { return is_abandoned_; }

 private:
  void SendReport(TimePoint now);
  void CheckProgress();

  EventLoop& loop_;
  const Options options_;
  const Channel channel_;
  std::map<Rank, pid_t> worker_pids_;
  NodeAgent agent_;
  RunningClock clock_{1s, GetMonotonicTime()};
  TimePoint directive_time_ = clock_.GetTime();
  TimePoint gateway_time_ = clock_.GetTime();
  TimePoint report_time_;
  std::optional<TimePoint> busy_time_;
  std::tuple<bool, bool, std::optional<TimePoint>> reported_state_;
  ProcessMode mode_ = ProcessMode::kUnknown;
  bool may_exit_ = false, is_abandoned_ = false, is_ending_ = false;
};

// Returns the plan of a task that runs `workers` on `host`.
AgentPlan PlanTaskAgent(const std::string& site_name, const std::string& host,
                        const std::string& working_directory, const ProcessRange& workers);

}  // namespace metacomm
