# Background process truncates filtered output

Class: lost data. Found by: work on the code (MPI).
Test: `tests/cases/bugs/mpi/background_process_truncates_filtered_output.sh`.

## Symptom

A wrapper pipes a rank's output through gzip, and leaves a monitor in the background. The job ends with status 0, and the
files are empty.

## Cause

The monitor inherits the pipe, so gzip never reads its end. After 10 s the agent killed both.

## Fix

The agent first kills only the processes that read no pipe, and then waits for the filters as usual.

## Cost

Up to 10 s more at the end of such a job.
