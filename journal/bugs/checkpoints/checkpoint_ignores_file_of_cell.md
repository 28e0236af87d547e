# Checkpoint ignores file of cell

Class: wrong answer. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/checkpoints/checkpoint_ignores_file_of_cell.sh`.

## Symptom

A cell names a member's forcing file, of which the site `campus` has its own copy. The job is cancelled while the member
has a checkpoint, the copy is corrected, and the job is resumed.

Expected: the sum of 100 steps with the new forcing, or a refusal with status 2.

Observed: status 0 and a saved sum of which some steps used the old file and the others the new one.

## Cause

MemberStager::StageMember copies a file that a cell names into the scratch directory, where the observer ignores it, and
MemberRunner::WatchCheckpoints (table/member/member_runner.cc) binds the checkpoint only to the shared and pinned files.
Confirmed by the control, whose command names the same file without a placeholder.

## Fix

A checkpoint lists the digests of the files that its cells name, and is continued only with equal ones.

## Cost

An optional trailer in the checkpoint's input list. Those of release 0.3.0 lack it, and are continued unchecked.
