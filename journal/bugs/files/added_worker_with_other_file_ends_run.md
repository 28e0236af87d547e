# Added worker with other file ends run

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/files/added_worker_with_other_file_ends_run.sh`.

## Symptom

The command names rain.txt. The user adds workers with `metacomm worker`, from a directory with an outdated copy of it.
Nothing that the job started with has changed.

Expected: the added workers are turned away, as for another executable or variable, and every unit is saved.

Observed: the whole run ends with status 2, "this run differs ... in: file rain.txt (modified). Restore that", or add
--recompute. It names neither the worker nor its directory, and the job's own rain.txt is unchanged.

## Cause

InputFileGuard::AddRecord compares the staged files of any batch of the master's site with the table's, and
ExperimentGuard::CheckBatchFiles then refuses the run, also for an added worker.

## Fix

An added worker presents the digests of its staged files. It is turned away if the site's members have read another
version of one.

## Cost

None measured.
