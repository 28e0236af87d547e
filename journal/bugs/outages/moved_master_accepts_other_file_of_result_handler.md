# Moved master accepts other file of result handler

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/outages/moved_master_accepts_other_file_of_result_handler.sh`.
The case waits until the record is replicated. `moved_master_misses_file_read_just_before_loss.sh` does not, and is open.

## Symptom

A moved master read another copy of its handler's file, and wrote ten times the total.

## Cause

The origin logged its files only when it made inputs.

## Fix

It also logs them whenever its callbacks are idle.

## Cost

A file that the origin reads in the last moment before its loss is not in the log. No logged decision depends on it.
