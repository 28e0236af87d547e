# Pause confirms for mpi job

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/mpi/pause_confirms_for_mpi_job.sh`.

## Symptom

The user gives `metacomm pause` for a running MPI job. `exclude` behaves alike.

Expected: a refusal, as `cancel --drain` gives for an MPI job, or the state `paused`.

Observed: status 0 and "Paused: running units finish, and no others start". Nothing reads the command, and the job goes
on.

## Cause

DefineChange and DefineExclude in cli/steering/control.cc do not check the job's mode, and SubmitCommand takes an
uncommitted command of a job without replicas for queued.

## Fix

`pause` and `exclude` refuse an MPI job with status 2, as `cancel --drain` does.

## Cost

None measured.
