// `metacomm preflight --study`.
#pragma once

#include "launcher/supervisor/run.h"
#include "study/definition/study_definition.h"

namespace metacomm {

// `options` start MakeTrialStudy(study). Runs that at each site, prints a report, and returns 0 unless a site
// has a problem.
int RunStudyPreflight(const StudyDefinition& study, const RunOptions& options, Duration timeout);

}  // namespace metacomm
