# Wildcard output with header is refused

Class: other. Found by: a trial (staging and side effects).
Test: `tests/cases/bugs/tables/wildcard_output_with_header_is_refused.sh`.

## Symptom

A model's directory has gauge_outlet.csv with only a header line, and has never run. The model appends its rows to each
gauge_*.csv that it finds. Every member fails, and is told to remove the file, without which the model writes nothing.

Expected: exit status 0, as in 0.3.0: the staged file has no old values.

## Cause

RecordOutputMatch took every match with contents for an old output.

## Fix

A text in which no word starts with a digit has no values, so a member may append to it.

## Cost

None.
