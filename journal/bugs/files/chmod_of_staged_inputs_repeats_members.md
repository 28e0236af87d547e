# Chmod of staged inputs repeats members

Class: other. Found by: a trial (fixes of observation).
Test: `tests/cases/bugs/files/chmod_of_staged_inputs_repeats_members.sh`.

## Symptom

A wrapper runs chmod -R or touch on a staged directory of 44 MB: 4 members run to their end 54 times (one whole
execution per linked file and worker); before 95e8792e, 4 times.

## Cause

shared_inodes.cc kMaxCopiedSize 16 MiB; the observer does not copy at chmod or utimensat, and member_runner.cc
RunAttempt stops sharing only the first file that FindModifiedFile returns.

## Fix

Each member gets copies of up to 256 MiB again. After a change of larger, linked files, the worker stops sharing all
modified ones at once.

## Cost

Each running member has its own copy of a shared input below that size.
