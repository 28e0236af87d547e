# Saved logs fail agreeing site

Class: other. Found by: a trial (revisions and the site check).
Test: `tests/cases/bugs/agreement/saved_logs_fail_agreeing_site.sh`.

## Symptom

A table run saves a column of heads, and the solver's listings with the example of docs/table-outputs.md, --output-file
'logs=*.lst'. Both sites give identical heads, but one's solver takes one more iteration. CONTROL=1 names the field
`log`.

Expected: status 0, as in release 0.3.0.

Observed: status 2, "site away does not reproduce a saved result", and its correct results are disputed.

## Cause

is_log_file in SampleValues (value_sample.cc) wants the whole word "log" in the field's name. It misses `logs`,
logfile.txt (LOG_OPTION=logfile.txt), and the names of the files in a saved directory (LOG_OPTION=maps, with
maps/run.log). Numbers of a text are paired by index, so one more line also shifts all later ones.

## Fix

Beside numeric outputs, a text with more or fewer numbers only gives a warning, and more names count as logs.

## Cost

Not measured.
