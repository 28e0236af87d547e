# Initial restart file stops checkpoints

Class: lost data. Found by: a trial (member files).
Test: `tests/cases/bugs/checkpoints/initial_restart_file_stops_checkpoints.sh`.

## Symptom

A model writes its restart file on day 0. After each day of 2.5 s it appends to its output, and then takes 0.6 s to
write the restart file. --checkpoint names both. The worker is killed on day 6.

Expected: the member continues after day 3 or later.

Observed: A model writes its restart file on day 0, and then after each day appends to its output and writes the restart
file 0.5 s or more later: no checkpoint after day 0 is ever stored.

## Cause

checkpoint_history.cc IsOutdated: the initial write shifts the counts, so the third rule calls the output outdated after
each restart file, and the first rule the restart file after each output (509a440d).

## Fix

The order of the first writes does not count if either file always grows.

## Cost

Such a model's first checkpoint after the initial one is skipped.
