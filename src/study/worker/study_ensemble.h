// What the master and the workers of a study must agree on.
#pragma once

#include <mutex>

#include "ensemble/ensemble.h"
#include "study/definition/study_definition.h"

namespace metacomm {

// Returns the members of the master's EnsembleDefinition that depend only on the study's files and code: the
// input types, attributes and compare_attributes, handle_job_commit, the shared input and files, the
// fingerprint, the staged digests and select_hashed_input. The caller adds everything
// about units. `study` and `mutex` must outlive the result. Its callbacks hold `mutex` while they read
// `study`, so hold it to replace `study` by one with appended rows.
EnsembleDefinition DefineStudyEnsemble(const StudyDefinition& study, std::mutex& mutex,
                                       const std::string& output_directory);

// The master's fingerprint.
Fingerprint DescribeStudyCode(const StudyDefinition& study);
// Returns a definition with the large files of all stages, for stored_inputs.h.
MemberDefinition MergeStageFiles(const StudyDefinition& study);

// EnsembleDefinition::shared_files, which appended rows may extend.
std::map<std::string, SharedFile> ListStudySharedFiles(const StudyDefinition& study,
                                                       const std::string& output_directory);

}  // namespace metacomm
