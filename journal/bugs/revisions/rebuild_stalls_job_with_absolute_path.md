# Rebuild stalls job with absolute path

Class: crash or hang. Found by: a trial (files of members).
Test: `tests/cases/bugs/revisions/rebuild_stalls_job_with_absolute_path.sh`.

## Symptom

The wrapper starts the model by its absolute path, and the user rebuilds the model while the job runs.

Expected: status 0, and every result from the old build.

Observed: every worker is quarantined with "has changed since the run started, and the new version is in use; restore
it, or restart the run", and the job stalls. The rebuild has replaced the file that the user is told to restore.

## Cause

InstalledCode::BeginAttempt selects the pinned copy only through the command's words, PATH, LD_LIBRARY_PATH and
PYTHONPATH. The tracer does not redirect a path that a script names.

## Fix

On x86-64, the tracer replaces the path in an `execve` or a read-only `open` of a changed file by that of its pinned
copy.

## Cost

None until a file changes.
