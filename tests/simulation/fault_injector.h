#pragma once

#include "world.h"

namespace metacomm::simulation {

// Injects random faults, each of which ends by itself.
class FaultInjector {
 public:
  // With `is_mild`, only workers die and links are cut, so re-issue deadlines are set for the history.
  FaultInjector(World& world, bool is_mild) : world_(world), events_(world.events), is_mild_(is_mild) {}

  // Schedules faults over the next `duration`.
  void ScheduleFaults(Duration duration, Duration mean_interval);
  // The time by which every fault has ended.
  TimePoint end_time() const { return end_time_; }
  // Requests a few retries within `duration`, mostly of units that are running or in transit.
  void ScheduleRetries(Duration duration);
  void ScheduleLimits(Duration duration);

 private:
  template <typename Map>
  auto& DrawEntry(Map& map) {
    return *std::next(map.begin(), static_cast<ptrdiff_t>(events_.Draw(map.size())));
  }
  Duration DrawOutage();
  void ScheduleUndo(Duration delay, std::function<void()> undo);
  void PauseProcess(Process& process);
  void InjectFault();
  void FailWorker();
  void FailLink();
  void FailGateway(GatewayId id);
  void FailMaster();
  void FailReplica();
  void EndAllocation();
  bool MayLoseLogDisk();

  World& world_;
  EventQueue& events_;
  const bool is_mild_;
  TimePoint end_time_;
  bool has_lost_log_disk_ = false;
  SimulatedFileSystem old_master_disk_;
};

}  // namespace metacomm::simulation
