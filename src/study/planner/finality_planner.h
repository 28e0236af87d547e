// Decides when a result becomes final, and which final results a command covers (docs/internals/planner.md).
#pragma once

#include "study/planner/study_planner.h"

namespace metacomm {

// Call it before each PlanUnits, and log the record before the plan. Returns nullopt if the planner has
// applied these commands. `is_job_changed` says that a job record follows the log's last addition.
std::optional<FinalityRecord> ApplyCommands(StudyPlanner& planner, const CommandStamp& commands,
                                            bool is_job_changed);

// Call it after PlanUnits, and log the record after the plan. Returns nullopt if no result has become final.
// It takes time in proportion to the study.
std::optional<FinalityRecord> FinalizeResults(StudyPlanner& planner);

}  // namespace metacomm
