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

}  // namespace metacomm
