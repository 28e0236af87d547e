#pragma once

#include "ensemble/master/leases/fence_arbiter.h"
#include "ensemble/master/leases/outage_detector.h"
#include "ensemble/master/leases/preview_planner.h"
#include "ensemble/master/leases/stall_monitor.h"

namespace metacomm {

// A request for the inputs of units that are being leased.
struct InputRequest {
  SessionId session;
  RangeSet units;
  uint64_t size_limit = 0;  // Inputs are made in ascending order until they have this many bytes.
  LeaseKind kind = LeaseKind::kOriginal;
  bool needs_features = false;
  bool is_preview = false;     // Only the features are needed, and no site gets the inputs.
  bool needs_classes = false;  // Only with is_preview, and instead of the features.
  // Set in the answer, by unit.
  std::vector<std::pair<uint64_t, Features>> features;
  // Likewise. These units have no input.
  std::map<uint64_t, std::string> withholding_reasons;
  // Likewise, if the program declares classes as it makes inputs.
  UnitClasses classes;
};

struct RunningUnit {
  uint64_t unit_id = 0;
  SiteIndex site = 0;
  std::string host;
  Duration age{};
};

// The master's side of the sessions with the sites' dispatchers, without I/O. It tracks which site holds
// which unit, and carries out the plans of a LeasePlanner. `now` is the process's running time.
class LeaseScheduler {
 public:
  class Environment {
   public:
    virtual ~Environment() = default;
    // `gateway_index` is that of the gateway through which the site's messages arrive.
    virtual void SendToSite(uint16_t gateway_index, const SessionId& session, const Message& message) = 0;
    // Ends in HandleInputs. Requests are answered in order.
    virtual void MakeInputs(InputRequest request) = 0;
    // These append to the log, which changes its state at once. A failure ends in HandleOutcomes.
    virtual void AppendAttempts(uint64_t unit_id, AttemptCounts counts) = 0;
    virtual void AppendFailure(const UnitFailure& failure) = 0;
    // Appends `record`, and calls `on_durable` once that is durable, unless the scheduler has ended.
    virtual void AppendFenceEpoch(const FenceEpochRecord& record, std::function<void()> on_durable) = 0;
  };

  LeaseScheduler(const JobDescription& job, const LogState& log, EnsembleDescription ensemble,
                 Environment& environment, TimePoint now, const SchedulerTimings& timings = {});

  // Makes the units below `unit_count` available.
  void OpenUnits(uint64_t unit_count);
  // Call it before the units are opened, or whenever their class changes. It is not stored, so a restarted
  // master calls it again. A unit that has started keeps its resources.
  void SetUnitClass(const RangeSet& units, const UnitClass& unit_class);
  // Those of `metacomm prioritize`, which replace the classes' own.
  void SetPriorities(const std::map<int32_t, RangeSet>& priorities) { classes_.SetPriorities(priorities); }
  // Call it before its units are opened. It is not stored either.
  void SetSourceForecast(SourceForecast forecast);
  // Ends the leases of an unreachable site before site_autonomy has passed.
  void ExpireLeases(SiteIndex site) {
    sites_[site].is_given_up = sites_[site].contact == SiteContact::kUnreachable;
  }
  const ClassRegistry& classes() const { return classes_; }
  // The log has begun a generation that discards the outcomes and attempts of `units`.
  void HandleGeneration(const RangeSet& units);
  // Units may neither run twice at once, nor again once they are saved.
  void RecordSideEffects() { has_side_effects_ = true; }
  void SetControl(bool is_paused, std::set<std::string> excluded_hosts);

  void HandleSiteMessage(uint16_t gateway_index, const SessionId& session, const Message& message,
                         TimePoint now);
  void HandleGatewayLost(uint16_t gateway_index);
  // `production_time` is how long the inputs took to make.
  void HandleInputs(const InputRequest& request, std::vector<InputBlock> inputs, Duration production_time,
                    TimePoint now);
  // Results of `total_size` bytes have arrived or, for a large one, have begun to arrive.
  void RecordResults(uint64_t count, uint64_t total_size) { planner_.RecordResults(count, total_size); }
  // See FenceArbiter. Call it just before the batch is appended.
  RangeSet RejectOutrankedResults(const ResultBatch& batch) {
    return fences_.RejectOutrankedResults(batch, plan_time_);
  }
  // The units have a durable outcome: a result from `site`, or a failure.
  void HandleOutcomes(const RangeSet& units, std::optional<SiteIndex> site);

  // Leases, recalls, copies and fails units as needed. Call it after each group of other calls, and when the
  // returned time has come.
  TimePoint ScheduleUnits(TimePoint now);

  // The oldest first. A unit appears once it has run for a report interval.
  std::vector<RunningUnit> ListRunningUnits(TimePoint now) const;
  // See StallMonitor for these four.
  std::optional<std::string> GetStallCause() const { return stalls_.GetStallCause(); }
  bool HasStallTimedOut() const { return stalls_.HasTimedOut(); }
  std::vector<std::string> ListWarnings() const { return stalls_.ListWarnings(); }
  uint64_t CountStartableUnits(SiteIndex site) const;
  // Empty unless units have classes.
  std::vector<WaitingUnits> ListWaitingUnits(SiteIndex site) const;
  // Until each open unit has an outcome, with the workers and links that the sites have now.
  std::optional<double> EstimateRemainingSeconds() const;
  Duration GetUnitTime(SiteIndex site) const { return planner_.GetMeasuredUnitTime(site); }
  std::optional<double> PredictUnitSeconds(SiteIndex site) const { return planner_.PredictUnitSeconds(site); }
  const std::vector<SiteRecord>& sites() const { return sites_; }
  // The site drains while its store has no room for a result's fields.
  void SetStoreFull(SiteIndex site, bool is_full) { sites_[site].has_full_store = is_full; }
  // Copies and expired leases. SiteRecord::counters has the re-issues by the dispatchers.
  uint64_t reissue_count() const { return reissue_count_; }

 private:
  void HandleHello(SiteIndex index, uint16_t gateway_index, const SessionId& session, const SiteHello& hello,
                   TimePoint now);
  void HandleReport(SiteIndex index, const SiteReport& report, TimePoint now);
  void RecordFailures(SiteIndex index, const SiteReport& report, TimePoint now);
  void RaiseMemory(SiteIndex index, uint64_t unit_id, uint64_t exceeded_size, TimePoint now);
  // `time` is when a confirmation would have arrived if the site had sent it at once.
  void ConfirmTransfers(SiteRecord& site, uint64_t delivered_size, TimePoint time);
  void ClaimUnits(SiteRecord& site, const RangeSet& units);
  // Makes those of `candidates` available that no site has and that have no outcome.
  void RequeueUnits(const RangeSet& candidates);
  void FailUnit(const UnitFailure& failure);
  void CheckSilence(SiteRecord& site, TimePoint now);
  bool AreWorkersReserved() const;
  void HandleFenceRequest(SiteIndex index, const FenceRequest& request, TimePoint now);
  void EndStartupIfDue(TimePoint now);
  void RequestInputs(SiteRecord& site, InputRequest request);
  void HandleWithheldInputs(SiteRecord& site, const InputRequest& request, TimePoint now);
  void SendTransfer(SiteRecord& site, const Message& message, RangeSet units, uint64_t size, TimePoint now);
  void SendDirective(SiteIndex index, TimePoint now);
  void ProvideCanaries(TimePoint now);
  void ResolveDeferredUnits(TimePoint now);
  // Returns whether leases should wait for a preview.
  bool UpdatePredictions(TimePoint now);
  std::vector<LeasePlanner::SitePlan> PlanLeases(TimePoint now);
  void RequestClasses();
  void AddClassPlans(std::vector<LeasePlanner::SitePlan>& plans, const RangeSet& leasable_units,
                     TimePoint now);

  const JobDescription& job_;
  const LogState& log_;
  EnsembleDescription ensemble_;
  Environment& environment_;
  const SchedulerTimings timings_;
  const TimePoint start_time_;
  std::vector<SiteRecord> sites_;
  OpenRound round_;
  DurationPredictor predictor_;
  LeasePlanner planner_;
  AttemptTracker attempts_;
  ClassRegistry classes_{job_, log_, timings_, sites_};
  ClassPlanner class_planner_{job_, timings_, sites_, classes_, predictor_};
  FenceArbiter fences_{log_, sites_};
  PreviewPlanner previews_{job_, timings_, round_, sites_, predictor_, planner_};
  UnitRestrictions restrictions_{job_, log_, sites_};
  OutageDetector outages_{job_, log_, timings_, round_, sites_, attempts_, start_time_};
  StallMonitor stalls_{job_, log_, round_, sites_, attempts_, restrictions_, start_time_};

  TimePoint prune_time_;  // Of predictor_.
  // Of all executions, and the units that they have ended.
  double success_seconds_ = 0, failure_seconds_ = 0, success_count_ = 0, failure_count_ = 0;
  // Once make_input has declared a class, it is called for each unit before that is leased.
  bool has_input_classes_ = false, is_classifying_ = false;
  RangeSet classified_units_;
  bool has_side_effects_ = false;
  bool is_starting_ = true;
  bool is_paused_ = false;
  std::set<std::string> excluded_hosts_;
  TimePoint plan_time_ = start_time_ - timings_.report_interval;
  std::map<TimePoint, uint64_t> recent_outcomes_;  // Their number after each recent plan.
  bool has_changed_ = true;                        // Since plan_time_.
  uint64_t reissue_count_ = 0;
};

}  // namespace metacomm
