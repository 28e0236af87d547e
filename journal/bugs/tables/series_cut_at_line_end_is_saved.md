# Series cut at a line end is saved

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/tables/series_cut_at_line_end_is_saved.sh`.

## Symptom

A model stopped after day 200 of 365 with status 0. The short series was saved, and the run had status 0.

## Cause

Without `shape`, nothing compared the members' lengths.

## Fix

After a run without another failure, `CheckOutputLengths` compares the lengths of each column or raw array without a `shape`. It takes those of stored
fields from their references. `shape=N` is no change of the job, so that the remedy computes nothing again (`tests/test_output_lengths.py`).
Failing a row against the first saved length was rejected: the outcome would depend on the order of arrival. A length in each result's type would
need no scan, but gives a type for each length.

## Cost

For such an output, `run` reads the head of every result once more, and for a study it replays the log once more. Lengths that vary on purpose need
`shape=N`; so does a one-dimensional `.npy` or Fortran file with `type` and no `format`. `metacomm node` and `metacomm master` do not compare.
