// A job on a simulated clock, with the production LeaseScheduler, SiteDispatcher and WorkerNode. Links,
// relays and the log only count bytes, so a job with gigabytes of data or days of work takes milliseconds.
#pragma once

#include "ensemble/master/leases/lease_scheduler.h"
#include "job_shape.h"
#include "testing/simulated_process.h"

namespace metacomm::scheduling {

using simulation::EventQueue;
class SiteModel;

// One start of a unit.
struct Execution {
  uint64_t unit_id = 0;
  uint64_t attempt_index = 0;  // Among those of the unit.
  SiteIndex site = 0;
  uint32_t worker_index = 0;
  uint32_t restart_count = 0;  // Of the worker.
  double time = 0;
  std::optional<double> end_time;
  bool has_succeeded = false;
};

enum class Ending : uint8_t {
  kSuccess,
  kFailure,
  kRefusal,
  kHostFault,
  kCrash,
  kKill,
  kFreeze,
  kHang,
  kUnstarted,
  kPreemption
};

struct Behaviour {
  Ending ending = Ending::kSuccess;
  std::optional<double> seconds;  // By default the unit's own for a success, and a millisecond otherwise.
};

struct ModelOptions {
  JobDescription job;  // Without sites.
  // Multiplies every timing of the scheduler, so that a long job has fewer heartbeats.
  double timing_scale = 1;
  std::function<Behaviour(const Execution&)> get_behaviour = [](const Execution&) { return Behaviour{}; };
  std::function<bool(uint64_t unit_id, double time)> is_input_withheld;  // Optional.
  bool has_side_effects = false;
  std::optional<double> checkpoint_seconds;  // Between the checkpoints of an execution.
  // Optional, for a job whose caller adds and opens the units. Without a site, they have failed.
  std::function<void(const RangeSet& units, std::optional<SiteIndex> site)> handle_outcomes;
  RangeSet saved_units;  // Before the start, as after a retry of the others. Only with one round.
  Duration input_production_time = 200ns;  // Per unit.
  bool delays_inputs = false;              // Otherwise that time is only reported to the scheduler.
};

// Calls a function at the earliest time that has been requested since the previous call.
class Alarm {
 public:
  Alarm(EventQueue& events, std::function<void()> action) : events_(events), action_(std::move(action)) {}
  void RequestAt(TimePoint time);

 private:
  EventQueue& events_;
  std::function<void()> action_;
  TimePoint time_ = TimePoint::max();
};

class JobModel : private LeaseScheduler::Environment {
 public:
  JobModel(JobShape shape, ModelOptions options = {});
  ~JobModel() override;

  // Returns whether every unit has an outcome by `time`.
  bool RunUntil(double time);
  // Replaces the master, which keeps only its log. It opens the rounds after the first `replay_time` later.
  void RestartMaster(Duration replay_time = {});

  // Discards the results of `units`, which are saved, as `metacomm retry` does.
  void RetryUnits(const RangeSet& units);
  void AddUnit(const UnitShape& unit);
  // Call it after a change to the scheduler.
  void ScheduleUnits();

  double GetTime() const { return ToSeconds(events.now() - start_time_); }
  TimePoint ToTimePoint(double time) const { return start_time_ + FromSeconds(time); }
  LeaseScheduler& scheduler() { return *scheduler_; }
  SiteModel& GetSite(size_t index) { return *sites_[index]; }

  // For SiteModel.
  void HandleSiteMessage(const SessionId& session, const Message& message);
  // `units` is empty for all but the last fragment of a result.
  void SaveResults(SiteIndex site, const RangeSet& units);
  Behaviour StartExecution(Execution execution);
  // The seconds of all executions, as a multiple of those of one complete execution per unit.
  double ComputeWorkRatio() const;
  // From the end of each execution without a result to the next start of its unit, ascending.
  std::vector<double> ListReissueDelays() const;

  JobShape shape;
  const ModelOptions options;
  const SchedulerTimings timings;
  JobDescription job;
  EventQueue events{0};
  LogState log;
  std::vector<Execution> executions;
  std::vector<uint32_t> execution_counts;  // By unit.
  std::vector<UnitFailure> failures;
  double saved_seconds = 0;  // Of the first complete execution of each unit.
  RangeSet computed_units;
  uint64_t input_count = 0;  // Made for leases and previews.

 private:
  void SendToSite(uint16_t gateway_index, const SessionId& session, const Message& message) override;
  void MakeInputs(InputRequest request) override;
  void AppendAttempts(uint64_t unit_id, AttemptCounts counts) override { log.attempts[unit_id] = counts; }
  void AppendFenceEpoch(const FenceEpochRecord& record, std::function<void()> on_durable) override {
    log.fence_epochs[record.unit_id] = record.epoch;
    on_durable();
  }
  void AppendFailure(const UnitFailure& failure) override;
  void CommitOutcomes(const RangeSet& units, std::optional<SiteIndex> site);

  const TimePoint start_time_ = events.now();
  std::optional<LeaseScheduler> scheduler_;
  Alarm alarm_{events, [this] { ScheduleUnits(); }};
  std::vector<std::unique_ptr<SiteModel>> sites_;
  uint64_t open_unit_count_ = 0, outcome_count_ = 0;
  TimePoint production_end_;  // Of the latest request for inputs.
};

}  // namespace metacomm::scheduling
