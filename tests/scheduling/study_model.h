// A study on a simulated clock: the production StudyPlanner above a JobModel. Stores and folds only count
// bytes.
#pragma once

#include "job_model.h"
#include "study/planner/scheduler_adapter.h"
#include "study/planner/study_planner.h"
#include "table/input/resource_options.h"

namespace metacomm::scheduling {

struct StudyShape {
  struct Member {
    double seconds = 0;  // At a site without slowdown.
    double value = 0;    // Of each of its scalars.
    uint64_t field_size = 0;
  };

  std::vector<SiteShape> sites;
  std::map<MemberId, Member> members;       // Those that are not skipped.
  uint64_t store_size = uint64_t{1} << 40;  // At each site.
  uint64_t partial_size = 0;
  std::map<std::string, uint64_t> summary_partial_sizes;  // By name; they replace partial_size.
  Duration reissue_timeout = 10s;
  Duration planner_delay{};  // Is added to the time of each step and commit, as on a slow master.
};

class StudyModel {
 public:
  // `study` must outlive the model.
  StudyModel(const StudyDefinition& study, StudyShape shape);

  // Returns whether the study has finished by `time`.
  bool RunUntil(double time);

  JobModel& job() { return job_; }
  const StudyPlanner& planner() const { return planner_; }
  // Of any site, without the copies of other sites' data.
  uint64_t peak_store_size() const { return peak_store_size_; }
  // The same without partials.
  uint64_t peak_field_size() const { return peak_field_size_; }
  uint64_t fetched_size() const { return fetched_size_; }
  // For how long any stage has waited for room in the stores.
  double store_wait_seconds() const { return store_wait_seconds_; }

 private:
  UnitClass ResolveClass(MemberId member) const;
  uint64_t GetPartialSize(const FoldPlan& plan) const;
  void HandleOutcomes(const RangeSet& units, std::optional<SiteIndex> site);
  ResultFacts DescribeResult(MemberId member, SiteIndex site) const;
  Behaviour StartExecution(const Execution& execution);
  // Returns the seconds until `site` has the data, or kNever.
  double FetchData(uint64_t unit_id, SiteIndex source, uint64_t size, SiteIndex site);
  void RunStep();
  void RunPeriodicStep();

  const StudyGraph graph_;
  const StudyShape shape_;
  std::vector<ResourceOptions> resource_options_;  // By stage.
  std::map<uint64_t, uint64_t> partial_sizes_;     // By FoldPlan::summary_key.
  StudyPlanner planner_;
  JobModel job_;
  SchedulerAdapter adapter_;
  Alarm step_alarm_{job_.events, [this] { RunStep(); }};
  uint64_t open_unit_count_ = 0;
  std::map<std::pair<uint64_t, SiteIndex>, double> execution_seconds_;  // The latest of a unit at a site.
  std::map<std::pair<uint64_t, SiteIndex>, double> arrival_times_;      // Of a unit's data at another site.
  std::map<std::pair<SiteIndex, SiteIndex>, double> link_end_times_;
  uint64_t peak_store_size_ = 0, peak_field_size_ = 0, fetched_size_ = 0;
  double store_wait_seconds_ = 0;
  bool is_finished_ = false;
};

}  // namespace metacomm::scheduling
