// What a stage's members receive, apart from their rows and their upstream fields
// (docs/internals/planner.md).
#pragma once

#include "study/definition/study_definition.h"

namespace metacomm {

// Returns the StageDefinition::checksum of a new run. All stages of `study` must be parsed.
uint64_t ComputeStageChecksum(const StudyDefinition& study, uint32_t stage_index);

// A stage whose members receive the same as in `logged_study` keeps that study's checksum, however it was
// computed, and so its results.
void InheritStageChecksums(StudyDefinition& study, const StudyDefinition& logged_study);
// The same for a log whose stored study is lost. `checksums` are by stage.
void InheritStageChecksums(StudyDefinition& study, const std::vector<uint64_t>& checksums);

// Describes the first shared input in which the stage differs from `logged_study`, or returns nullopt.
std::optional<std::string> DescribeChangedSharedInput(const StudyDefinition& study, uint32_t stage_index,
                                                      const StudyDefinition& logged_study);

}  // namespace metacomm
