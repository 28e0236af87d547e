# Continued member gets consumed inputs

Class: wrong answer. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/checkpoints/continued_member_gets_consumed_inputs.sh`.

## Symptom

A member has six staged event files. It adds each to its total, and then removes it from the directory `state`, which is
its checkpoint. Its worker is killed after three of them.

Expected: the total is 21, as without a kill.

Observed: the total is 27, with status 0. The continued attempt has the stored total and all six event files.

## Cause

MemberRunner::RunAttempt stages every input again, and UnpackCheckpointFiles (table/member/checkpoint_archive.cc) only
adds files. It does not remove the staged files that match a pattern and are absent from the checkpoint. Confirmed by
the listing that each attempt records.

## Fix

The archive's trailer lists the staged entries that the member has removed, and unpacking removes them.

## Cost

None known; not measured.
