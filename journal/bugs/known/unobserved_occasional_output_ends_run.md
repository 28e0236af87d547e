# Unobserved occasional output ends run

Class: other. Found by: developer, members.
Test: `tests/cases/bugs/known/unobserved_occasional_output_ends_run.sh`.

## Symptom

With observe = false, every fifth member copies its output over latest.txt, which the script names by its absolute path.
No member reads that file.

Expected: status 0, and every member is saved.

Observed: status 2, for a modified input. Release 0.3.0 completes this run.

## Cause

table/member/presumed_inputs.cc takes each absolute path in a script for an input, unless it follows `>` or `tee`,
changes during the first attempt, or only grows.

## Fix

The worker watches the directories of those paths with inotify, and leaves out a file that nothing on its host has read
during the attempt. It does not if a script calls `srun`, `mpirun` or `ssh`.

## Cost

One inotify descriptor for each worker; without one, each path counts as before.
