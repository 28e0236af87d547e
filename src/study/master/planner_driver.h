// Runs a StudyPlanner on the master's log, and makes the inputs of its units.
#pragma once

#include <mutex>

#include "ensemble/protocol/unit_class.h"
#include "store/blob_reference.h"
#include "study/master/check_references.h"
#include "study/master/stage_progress.h"
#include "table/input/resource_options.h"

namespace metacomm {

// Of `metacomm prioritize`: by stage name, the rows with each priority.
using RowPriorities = std::map<std::string, std::map<int32_t, RangeSet>>;

// What has happened at the master since the previous step.
struct PlannerStepInput {
  std::shared_ptr<const LogState> stored_state;  // Only in the first step: the state at the master's start.
  uint64_t commit_position = 0;
  CommandStamp commands;  // Those before commit_position.
  TimePoint now;
  SiteSurvey survey;
  std::vector<BlobId> lost_blobs, unavailable_blobs;
  std::optional<RowPriorities> priorities;  // If they have changed.
  std::set<uint32_t> side_effect_stages;
  bool expects_checks = false;  // A context may have to reproduce results.
  RangeSet replaceable_units;   // As in CheckReferences::Update.
};

struct PlannerStepOutput {
  StudyPlan plan;
  std::optional<FinalityRecord> applied_commands, final_results;  // Log them before and after the plan.
  PlacementUpdate placements;
  // The members of the units that earlier steps have not named, up to the last added one.
  std::vector<std::optional<MemberId>> new_members;
  BlobReleases releases;
  std::optional<RangeSet> units_without_blobs;  // Only in the first step.
  std::vector<StageProgress> progress;          // Empty if it is not due.
  std::vector<CheckedStage> checked_stages;
  RangeSet pinned_units;                              // The release of their fields must wait.
  std::optional<std::vector<PinnedRow>> pinned_rows;  // For the log, if checks are expected.
  UnitClasses reference_classes;  // Of the new references, which may be an earlier master's.
  bool is_finished = false;
  std::string stop_reason;
};

// RunStep is for one thread, and the methods for inputs are for another one.
class PlannerDriver {
 public:
  // The arguments must outlive this object.
  PlannerDriver(const StudyDefinition& study, const ProcessContext& context);

  PlannerStepOutput RunStep(PlannerStepInput input);

  // As in EnsembleDefinition. The input of a unit that is withdrawn, or whose data is gone, is withheld.
  void MakeInput(uint64_t unit_id, Bytes& output);
  static std::string GetWithholdingReason(ByteView input);

  const StudyGraph& graph() const { return graph_; }
  // Use it only after the last RunStep.
  const StudyPlanner& planner() const { return planner_; }

 private:
  // Throws kInvalidArgument if an upstream field is no valid amount.
  UnitClass ResolveClass(MemberId member);
  // Such a member gets the default class, and fails.
  UnitClass ComputeDeclaredClass(MemberId member);
  RangeSet ListUnitsWithoutBlobs() const;
  // Adds the final results and the progress, if they are due.
  void AddProgress(PlannerStepOutput& output);
  void AddCheckReferences(bool expects_checks, PlannerStepOutput& output);
  UpstreamResult ReadResult(const StudyLogReader::ResultLocation& location);
  void MakeFoldInput(uint64_t unit_id, std::unique_lock<std::mutex>& lock, Bytes& output);

  const StudyDefinition& study_;
  const StudyGraph graph_{study_};

  std::vector<ResourceOptions> resource_options_;  // By stage.
  std::vector<bool> have_field_resources_;         // Likewise: whether those name upstream fields.

  std::mutex mutex_;
  StudyPlanner planner_;
  StudyLogReader log_reader_;
  CheckReferences check_references_;
  RowPriorities priorities_;
  uint64_t named_unit_count_ = 0;
  TimePoint next_progress_time_, next_search_time_;
  std::vector<uint64_t> saved_counts_;  // By stage, as of the latest search.
  LocatedResultReader class_result_reader_{log_reader_.directory()};

  // ---- Of the thread that makes inputs. ----
  StageInputBuilder input_builder_;
  LocatedResultReader input_result_reader_{log_reader_.directory()};
};

}  // namespace metacomm
