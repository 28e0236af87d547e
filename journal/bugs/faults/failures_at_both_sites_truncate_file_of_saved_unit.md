# Failures at both sites truncate file of saved unit

Class: lost data. Found by: work on the code (master).
Test: `tests/cases/bugs/faults/failures_at_both_sites_truncate_file_of_saved_unit.sh`.

## Symptom

The repetitions of a site's check fail at both sites after they have opened the member's file. The run had status 0, and
3 of 60 saved members had an empty file.

## Cause

Failures at both sites were taken for a unit that refuses to replace its output, so its first result was saved.

## Fix

A worker tells the master if a failed repetition has removed or emptied a file. The unit then has a last run. This does not
cover unobserved units, or a file that a failed repetition has partly written, which looks like the log of a unit that
refuses to replace its output.

## Cost

A unit that empties one of its files and then refuses to replace another one now fails.
