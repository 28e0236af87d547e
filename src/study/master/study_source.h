// Carries out the planner's decisions in the master. The planner runs on a thread of its own, so that neither
// a large study nor the reading of the log delays the progress thread.
#pragma once

#include "base/system/task_thread.h"
#include "ensemble/master/unit_source.h"
#include "study/master/planner_driver.h"
#include "study/planner/scheduler_adapter.h"

namespace metacomm {

// Changes when the stored study is replaced.
using StudyFileStamp = std::filesystem::file_time_type;
StudyFileStamp ReadStudyFileStamp(const std::string& output_directory);

class StudySource final : public UnitSource {
 public:
  // `driver` must outlive this object. `stamp` was read before its study.
  StudySource(UnitSourceMaster master, PlannerDriver& driver, StudyFileStamp stamp);

  void HandleCommit() override;
  bool IsClosed() const override;
  bool AllowsFailures() const override { return graph_.study().allows_failures; }
  void AmendStatus(JobStatus& status) const override;
  const std::vector<CheckedStage>* GetCheckedStages() const override { return &checked_stages_; }
  std::optional<uint32_t> FindUnitStage(uint64_t unit_id) const override;
  void HandleEnd() override;
  void WriteFinalFiles() const override;

 private:
  struct PendingOpening {
    uint64_t sequence = 0;
    uint64_t unit_count = 0;
  };

  struct PendingProgress {
    uint64_t sequence = 0;
    std::vector<StageProgress> stages;
  };

  void CheckStudyFile();
  void StartStep();
  void DescribeSites(PlannerStepInput& input);
  void FinishStep(PlannerStepOutput output);
  // Also those that have waited for units that are no longer pinned.
  void ReleaseBlobs(BlobReleases releases, const RangeSet& pinned_units);
  void LogPlan(const PlannerStepOutput& output);
  void ApplyPlan(PlannerStepOutput& output);
  void PruneStageUnits();

  const UnitSourceMaster master_;
  PlannerDriver& driver_;
  const StudyGraph& graph_ = driver_.graph();
  const StudyFileStamp stamp_;
  std::shared_ptr<const LogState> stored_state_;  // Until the first step.
  uint64_t appended_row_count_ = 0;

  bool is_step_running_ = false, needs_step_ = false;
  uint64_t step_position_ = 0;  // The commit position of the latest step.
  std::vector<BlobId> lost_blobs_, unavailable_blobs_;
  size_t command_count_ = 0;
  RowPriorities priorities_;
  std::deque<PendingOpening> pending_openings_;
  uint64_t open_unit_count_ = 0;

  SchedulerAdapter adapter_{graph_, master_.context.job, master_.log.state(), master_.node.scheduler(),
                            master_.loop.GetTime()};

  std::deque<MemberId> members_;       // By unit id.
  std::vector<RangeSet> stage_units_;  // By stage. They may have units that have ended.
  size_t pruned_unit_count_ = 0;       // Of members_, when those were last removed.
  std::vector<StageProgress> progress_;
  std::deque<PendingProgress> pending_progress_;  // Readers lack some of its saved rows until that commit.
  uint64_t finality_sequence_ = 0;                // The end of the latest FinalityRecord.
  std::vector<CheckedStage> checked_stages_;
  BlobReleases deferred_releases_;
  std::optional<TimePoint> stop_time_;  // Since which the planner has seen no way to go on.
  bool is_closed_ = false;
  bool has_removed_summaries_ = false;  // Only thread_ uses it.
  TimePoint next_trim_time_;            // Likewise.
  TaskThread thread_;
};

}  // namespace metacomm
