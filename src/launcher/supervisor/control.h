// Operator requests, which the master reads from control.json in the output directory. They take effect
// within a second if the job is running, and otherwise at its next start.
#pragma once

#include <functional>

#include "ensemble/master/generations/retry_request.h"
#include "launcher/config/host.h"

namespace metacomm {

// Throws kInvalidArgument if `path` is not the output directory of a job.
void CheckOutputDirectory(const Path& path);

// Lets `change` edit the document, in which every key is present, and stores it. Concurrent calls take turns.
// Unless `is_mirrored`, the edit does not make this copy later than those of the log's other holders.
void UpdateControl(const Path& output_directory, const std::function<void(Json&)>& change,
                   bool is_mirrored = true);

// UpdateControl for an operator's command. Returns once other holders of the log have the edit, so that it
// outlives this host, or else prints a warning. Throws kInvalidArgument for a replica of a stopped job.
void SubmitControlEdit(const Path& output_directory, const std::function<void(Json&)>& change);

// Resets those of the Boolean `keys` that are set.
void ClearControlFlags(const Path& output_directory, const std::vector<std::string>& keys);

// Before a launch: ends a cancellation, and says whether its master may begin a revision.
void PrepareControl(const Path& output_directory, bool accepts_changes);

// Adds `request` to the document under a new id, and drops those that `generations` has applied.
void AddRetryRequest(Json& control, RetryRequest request, const GenerationHistory& generations);

// Stops the job and waits until its processes have exited. Returns false if it was not running.
bool CancelJob(const Path& output_directory);

}  // namespace metacomm
