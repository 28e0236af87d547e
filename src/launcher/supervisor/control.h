// Operator requests, which the master reads from control.json in the output directory. They take effect
// within a second if the job is running, and otherwise at its next start.
#pragma once

#include <functional>

#include "launcher/config/host.h"

namespace metacomm {

// Lets `change` edit the document, in which every key is present, and stores it. Concurrent calls take turns.
// Throws kInvalidArgument if `output_directory` is not the output directory of a job.
void UpdateControl(const Path& output_directory, const std::function<void(Json&)>& change);

// Resets those of the Boolean `keys` that are set.
void ClearControlFlags(const Path& output_directory, const std::vector<std::string>& keys);

// Stops the job and waits until its processes have exited. Returns false if it was not running.
bool CancelJob(const Path& output_directory);

}  // namespace metacomm
