// The status of each stage (docs/status.md).
#pragma once

#include "status/job_status.h"
#include "study/planner/study_log_reader.h"

namespace metacomm {

struct StageProgress {
  StageStatus status;                  // Without the figures that need the scheduler.
  std::optional<double> mean_seconds;  // Of a member.
  bool is_slowed_by_stores = false;
  std::map<SiteIndex, uint64_t> site_saved_counts;  // Of the saved and the provisional members.
  uint64_t repeated_count = 0;                      // Those of them that have an open unit.
};

// Returns the number of each stage's final results. It visits each of them.
std::vector<uint64_t> CountSavedMembers(const StudyPlanner& planner);
// `saved_counts` may be of an earlier step.
std::vector<StageProgress> MeasureProgress(const StudyPlanner& planner, const StudyLogReader& log_reader,
                                           const std::vector<uint64_t>& saved_counts);

// Sets the stages, the counts of units, also by site, and the estimate of `status`. `running_counts` are by
// stage.
void AddStudyProgress(const StudyGraph& graph, const std::vector<StageProgress>& progress,
                      const std::vector<uint64_t>& running_counts, JobStatus& status);

}  // namespace metacomm
