#pragma once

#include "holder_hosts.h"

namespace metacomm::simulation {

// Runs a job with takeover. First come faults and commands on the holders' hosts, with stops and resumes, all
// of which end. Once the job has recovered, one more fault lasts for ever, and the job must finish in spite
// of it.
class HolderFaults {
 public:
  explicit HolderFaults(HolderHosts& hosts) : hosts_(hosts), world_(hosts.world), events_(world_.events) {}

  // `work_time` bounds the time for all units. Returns the log node that has the final results.
  size_t RunJob(TimePoint other_faults_end_time, Duration work_time);

 private:
  using Undo = std::function<void()>;

  // Returns false if `condition` is still false after `timeout`. Meanwhile, a job that stops is resumed.
  bool RunUntil(Duration timeout, const std::function<bool()>& condition);
  void RunFor(Duration duration) {
    RunUntil(duration, [] { return false; });
  }
  void ResumeStoppedJob();
  // Whether a master serves, and has three voters with valid tokens and current logs.
  bool IsHealthy();
  void RequireHealth();
  HolderIndex DrawHolder();

  void InjectTransientFault();
  // These return how to end the fault.
  Undo FailHost(HolderIndex index);
  Undo CutLinks(HolderIndex index);
  void LoseDisk(HolderIndex index);
  void ReplaceFirstHolders();
  void ScheduleUndo(Undo undo);

  SteeringCommand DrawCommand();
  // As SubmitCommand: it is confirmed once its holder has learnt of the commit, and withdrawn after a
  // timeout.
  uint64_t SubmitCommand(HolderIndex index, const SteeringCommand& command);
  void PollCommand(HolderIndex index, uint64_t id, TimePoint deadline);
  void RequireCommand(HolderIndex index, const SteeringCommand& command);
  size_t FinishJob(Duration work_time);

  HolderHosts& hosts_;
  World& world_;
  EventQueue& events_;
  // Only one disk is ever rolled back, and then none is emptied, because a rollback leaves no trace.
  const bool rolls_back_disk_ = events_.Draw(4) == 0;
  std::optional<std::pair<HolderIndex, SimulatedFileSystem>> snapshot_;
  bool has_rolled_back_disk_ = false;
  std::set<uint64_t> lost_tokens_;  // Of holders whose disks have lost records.
  int open_fault_count_ = 0;
  bool resumes_job_ = true;
  bool is_resume_scheduled_ = false;
};

}  // namespace metacomm::simulation
