// The status of each stage (docs/status.md).
#pragma once

#include "status/job_status.h"
#include "study/planner/study_log_reader.h"

namespace metacomm {

struct StageProgress {
  StageStatus status;                  // Without the figures that need the scheduler.
  std::optional<double> mean_seconds;  // Of a member.
  bool is_slowed_by_stores = false;
};

class ProgressMeter {
 public:
  // Returns nothing soon after the previous call, unless `is_final`. Counting the provisional members takes
  // time in proportion to the study, so it is repeated less often.
  std::vector<StageProgress> Measure(const StudyPlanner& planner, const StudyLogReader& log_reader,
                                     bool is_final);

 private:
  TimePoint next_time_, next_search_time_;
  std::vector<uint64_t> saved_counts_;  // By stage, as of the latest search.
};

// Sets the stages, the counts of units and the estimate of `status`. `running_counts` are by stage.
void AddStudyProgress(const StudyGraph& graph, const std::vector<StageProgress>& progress,
                      const std::vector<uint64_t>& running_counts, JobStatus& status);

}  // namespace metacomm
