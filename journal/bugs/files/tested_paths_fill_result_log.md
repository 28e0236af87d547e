# Tested paths fill result log

Class: other. Found by: a trial (member files).
Test: `tests/cases/bugs/files/tested_paths_fill_result_log.sh`.

## Symptom

Each of 100 members tests for 1,000 optional files of its own, none of which exists.

Expected: the output directory has less than 2 MB.

Observed: Each distinct path that a unit tests is logged: 100 members with 1,000 absent optional files give 5.4 MB
(before: 0.7 MB, 0.3.0: 0.2 MB), and take about twice as long (minor).

## Cause

file_rules.cc ReadStatus: kMaxStatusCount was removed (95e8792e).

## Fix

After 5,000 paths, a worker reports only those that a second attempt tests.

## Cost

None.
