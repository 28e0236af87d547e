// Finds the run of an output directory that was lost, on the replicas' hosts (docs/internals/ownership.md).
#pragma once

#include "launcher/ownership/run_selection.h"

namespace metacomm {

// If `output_directory` has no run, copies the job directory and the identity of one from the replicas: of
// the run with this path that the directory has not seen end or, with --adopt, of the latest run.
// `job_directory` is that of --job, or empty. Throws kInvalidArgument if the hosts do not answer, or if there
// is no run to adopt. Returns true if it has found the run by its path alone. With request.accepts_changes,
// that run is live, and the caller must join it or call UndoRestoration.
bool RestoreRun(const Path& output_directory, const Path& job_directory, const RunRequest& request);
void UndoRestoration(const Path& output_directory);

// If `output_directory` has a run, copies the call files of its Python script from the replica with the
// latest epoch.
void RestoreCallFiles(const Path& output_directory, const Config& config);

}  // namespace metacomm
