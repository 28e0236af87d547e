#pragma once

#include "wire/job_description.h"

namespace metacomm {

// Runs this process as a worker of a study, which takes units of any stage. It gets the stages from the
// master, and exits the process. `thread_setting` is as in EnsembleDefinition.
int RunStudyWorker(const ProcessContext& context, const std::string& thread_setting);

}  // namespace metacomm
