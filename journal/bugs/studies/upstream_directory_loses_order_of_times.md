# Upstream directory loses the order of its times

Class: wrong answer. Found by: a tester.
Test: `tests/cases/bugs/studies/upstream_directory_loses_order_of_times.sh`.

## Symptom

`ls -t` in the next stage took another month's restart file, with status 0.

## Cause

The copies had the times at which they were written.

## Fix

A stage's result has the ranks of its files' times, and the reader's copies get times in that order, as those of `--input` do. The ranks are in a hidden
field, and not in the file set: files that are written within one tick of the clock get other ranks in each execution, so a deterministic model would
fail its restorations and site checks (`tests/test_study_directories.py`).

## Cost

One `stat` and one or two bytes in the log for each file. A repetition that changes only the order repeats no reader. A study that 0.5.0 began gets no ranks until
`--recompute`.
