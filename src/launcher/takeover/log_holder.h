// An agent's part in master takeover, for one holder of the log: it takes part in elections, tells the agent
// whether to run the master or a replica, and keeps the holder's directory current.
#pragma once

#include <set>

#include "launcher/takeover/command_queue.h"
#include "launcher/takeover/file_mirror.h"
#include "launcher/takeover/holder_directory.h"
#include "launcher/takeover/input_mirror.h"

namespace metacomm {

struct LogHolderOptions {
  ProcessContext context;  // The job, its secret and the host.
  HolderIndex index = kOriginHolder;
  Path directory;  // See holder_directory.h.
  std::string agent_name;
  uint64_t session = 0;  // 0 for a manual start, which has no supervisor.
  // If it has no command, that of the origin applies.
  MasterCommand master_command;
};

class LogHolder {
 public:
  enum class Task : uint8_t { kNone, kReplica, kMaster };
  struct Callbacks {
    std::function<void()> on_task_changed;
    // On the origin: output of a master on another host.
    std::function<void(int stream, std::string_view text)> on_master_output;
    // A replica has learnt what it would run as the master.
    std::function<void(const MasterCommand&)> on_master_command;
    // The directory needs a supervisor, unless it has one. Called twice a second.
    std::function<void(const Path& directory)> on_supervisor_needed;
  };

  // It must outlive the running of `loop`.
  LogHolder(EventLoop& loop, LogHolderOptions options, Callbacks callbacks);

  Task GetTask() const { return task_; }
  const MasterCommand& master_command() const { return options_.master_command; }
  const Path& directory() const { return options_.directory; }
  const HolderState& state() const { return state_; }

  // The record of the holder's current process, or null while none runs.
  void SetRecord(ProcessRecord* record);
  // Reports the exit of the master. Returns true if the holder has given up the master, so that the exit says
  // nothing about the job.
  bool HandleMasterExit(MasterExit exit, const std::string& failure);
  // The master has exited, and the agent is about to commit the end. Returns whether this holder still leads.
  bool PrepareEnd();
  // Whether each voter that is not lost has the table or the first call, without which its log is unreadable.
  bool HaveVotersTable() const;
  // Files of the directory were removed.
  void RequestFilesAgain();
  void ForwardMasterOutput(int stream, std::string_view text);
  // The agent is stopping its processes. Without `outcome`, the job goes on without this host.
  void AnnounceStop(const std::optional<JobOutcome>& outcome);

  // Call periodically with the running master. If it is the first of the launch, and has been blocked for the
  // holder timeout, another holder may replace it.
  void CheckFirstMaster(pid_t pid);

  // The agent should stay a moment longer, to learn whether the job has stopped with this holder's log.
  bool IsAwaitingStopConfirmation() const { return GetMonotonicTime() < confirmation_deadline_; }

 private:
  void HandleTimer();
  void HandleFrame(HolderNetwork::Peer& peer, FrameType type, const SharedBytes& frame);
  bool SendInputRequest(const SharedBytes& message);
  // Returns whether the holder is connected.
  bool SendFrame(HolderIndex index, FrameType type, const SharedBytes& frame);
  void UpdateState();
  void UpdateRecord();
  void HandleCommands(HolderIndex sender, const CommandTransfer& transfer);
  void DiscardGivenUpEnd();
  void UpdateOriginMarker();
  void SendReports(bool includes_other_sites = true);
  bool NeedsFiles(const HolderNetwork::Peer& peer) const;
  void SendFilesNow();
  void ConfirmAppendedTable();
  void RegisterDirectory() const;
  void AdoptOriginCommand();
  std::string DescribeIneligibility();
  Task SelectTask() const;
  void CommitFileDigests();
  void WriteStatus();

  LogHolderOptions options_;
  Callbacks callbacks_;
  Leadership leadership_;
  HolderNetwork network_;
  FileMirror mirror_;
  InputMirror input_mirror_;
  ProcessRecord* record_ = nullptr;
  HolderMemory memory_;
  HolderState state_;
  std::optional<HolderState> written_state_;
  Task task_ = Task::kNone;
  std::optional<MasterCommand> origin_command_;
  bool has_asked_for_supervisor_ = false;
  std::optional<bool> awaits_origin_;  // Whether kAwaitsOriginFile exists, once this agent has decided that.
  std::set<std::pair<std::string, uint64_t>> known_digests_;  // Of the versions of files that it has had.
  FileDigests proposed_digests_;
  std::set<HolderIndex> heard_holders_;
  bool awaits_stop_confirmation_ = false;
  TimePoint confirmation_deadline_;
  std::optional<uint64_t> blocked_activity_;  // Of the first master.
  TimePoint launch_transfer_time_;
  uint64_t timer_count_ = 0;
};

}  // namespace metacomm
