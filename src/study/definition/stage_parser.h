// Reads one [[stage]] of a study file.
#pragma once

#include "launcher/config/config_table.h"
#include "study/definition/study_file.h"

namespace metacomm {

// The keys of a [[stage]].
std::vector<std::string> ListStageKeys();

// Appends the stage to `study`, and adds to earlier stages the files that it reads. Relative paths start at
// the working directory. `default_table_path` may be empty. Throws kInvalidArgument with the line of the
// mistake.
void ParseStage(const ConfigTable& keys, const std::string& default_table_path,
                const std::vector<std::string>& stage_names, const StudyFileOptions& options,
                StudyDefinition& study);

// Returns StageDefinition::checksum. Call it when all stages are parsed. It omits the shared inputs with
// `definition_digests`, which are the study file and its tables in a shared directory.
uint64_t ComputeStageChecksum(const StageDefinition& stage, const std::set<std::string>& definition_digests);

}  // namespace metacomm
