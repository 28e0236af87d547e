# Results get table of later run

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/python/results_get_table_of_later_run.sh`.

## Symptom

A script or notebook keeps the Results of one metacomm.map, renames or removes its directory, and runs another table with the
same `output`, to compare the two. The first object then has its own results beside the second run's table: to_pandas() says
that rain 5 gave the peak of rain 1. There is no error or warning.

## Cause

RunResults::GetCallRows (src/export/run_results.cc) reads DIR/calls at the first use of the table, by its path, and compares
it with nothing in the log that the reader has open. read_table_index does the same.

## Fix

RunResults opens the call's file with the log, and Results reads the index at once. Each request of the reader checks that
its path still names the opened log, and an unpickled Results checks the run's id.

## Cost

One `stat` for each request.
