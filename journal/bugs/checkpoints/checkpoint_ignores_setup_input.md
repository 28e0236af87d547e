# Checkpoint ignores setup input

Class: wrong answer. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/checkpoints/checkpoint_ignores_setup_input.sh`.

## Symptom

A C program reads forcing.txt in main, before mc_run_ensemble. The site `campus` has its own copy of that file. The job
is cancelled while its first unit there has a checkpoint, the copy is corrected, and the job is resumed.

Expected: the sum of 200 steps with the new forcing, or a refusal with status 2.

Observed: status 0 and a saved sum such as 152048, of which some steps used the old file and the others the new one.

## Cause

CheckpointSession::SaveCheckpoint (ensemble/checkpoint/checkpoint_session.cc) lists only the files of the running
attempt. AttemptObservation::EndPreparation has already taken those of the process's setup, and they reach the master
only with a result. Confirmed by the control, which reads the same file inside compute_result.

## Fix

A checkpoint lists the files that its process has read outside units. The next attempt compares them with what its own
process has read, or else with the files.

## Cost

A few bytes per file in each checkpoint.
