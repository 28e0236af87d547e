// The process of an agent that holds a copy of the log. Where takeover is possible, it is at times the master
// and at times a replica, whichever the plan names.
#pragma once

#include "launcher/agent/process_state.h"
#include "launcher/takeover/end_committer.h"
#include "launcher/takeover/log_holder.h"
#include "launcher/takeover/master_inputs.h"

namespace metacomm {

struct NodeAgentOptions;

class HolderSlot {
 public:
  // `range` is that of the master or of one replica. `log_directory` is where it prefers to keep the log.
  HolderSlot(EventLoop& loop, const NodeAgentOptions& options, const JobDescription& job,
             const ProcessRange& range, Path log_directory, LogHolder::Callbacks callbacks);

  // The role of the next process; nullopt while it is undecided.
  std::optional<ProcessRole> GetRole() const;
  // Sets the role, the index and the data directory for the next process.
  void PrepareStart(ProcessState& state);
  // Replaces the command and the working directory if the role is not the planned one.
  void AdjustCommand(ProcessRole role, SpawnOptions& options) const;
  // Gives a master the variables and the standard input of the launch's first one.
  void AddMasterInputs(SpawnOptions& options);
  // Call first after a master's exit. Makes the exit a refusal if the master lacked standard input.
  void ApplyInputRefusal(ProcessState& state) const;
  // The agent is stopping its processes. Without `outcome`, the job goes on without this host.
  void AnnounceStop(const std::optional<JobOutcome>& outcome);
  void AttachRecord(ProcessRecord& record);
  // Call before the record is destroyed.
  void DetachRecord();
  // Call before HandleExit. Returns true if the exit ends the run, which is committed first: the caller then
  // handles the exit again in `on_committed`.
  bool StartCommittingEnd(const ProcessState& state, std::function<void()> on_committed);
  // Call after each exit. Returns true if the process has ended for another role, and not by a failure of the
  // job. It is then to be started again at once.
  bool HandleExit(ProcessState& state);
  // Follows the running process. Returns true if it has changed `state`.
  bool UpdateProcessState(ProcessState& state);

  const RunIdentity& run() const { return run_; }
  Path GetOutputDirectory() const;
  LogHolder* holder() { return holder_ ? &*holder_ : nullptr; }  // Null without takeover or a run.

 private:
  ProcessContext MakeContext() const;
  void StartHolder();
  bool HasMasterReadSentinel() const { return replayed_input_ && replayed_input_->sentinel->WasRead(); }
  void PollEndCommitter(std::function<void()> on_committed);

  EventLoop& loop_;
  const NodeAgentOptions& options_;
  const JobDescription& job_;
  const ProcessRange& range_;
  const HolderIndex index_;
  const bool has_takeover_;
  Path log_directory_;
  LogHolder::Callbacks callbacks_;
  RunIdentity run_;
  HolderMemory memory_;
  ProcessRecord* record_ = nullptr;
  std::optional<LogHolder> holder_;
  std::optional<EndCommitter> end_committer_;
  Incarnation ended_incarnation_ = 0;
  bool has_started_master_;
  std::optional<ReplayedInput> replayed_input_;  // Of the running master.
  Timer end_timer_{loop_};
};

}  // namespace metacomm
