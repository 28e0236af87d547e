# Job end kills member that truncated file to its header

Class: lost data. Found by: a trial (adoption and text outputs).
Test: `tests/cases/bugs/faults/job_end_kills_member_that_truncated_file_to_its_header.sh`.

## Symptom

Each member opens its file in a directory that all sites share with O_APPEND, truncates it to its header line, computes,
and writes it. A site is cut off, and another site saves its members. The cut-off site then begins one of them, which
takes 14 s there. The observer now sees only ftruncate to length 0, so the job's end kills the attempt, and the file
lacks its row.

Expected: every saved member has its complete file, since the attempt neither hangs nor is lost.

## Cause

The observer stopped only at a truncation to the length 0.

## Fix

The saved execution leaves a [token](../../fences.md) in the file system, which holds the late one before its first mutation.

In release 0.4.0: It stops at each `ftruncate` again.

## Cost

../files/observer_stops_fortran_model_at_each_rewind.md is open.
