# Early ETA is too short

Class: other. Found by: a trial (status page).
Test: `test_eta_waits_for_more_than_the_first_results` in `tests/test_status.py`.

## Symptom

For 30,000 flood members of 4 s on 16 workers, the ETA is 30 min to 2 h 7 min until about 110 are saved. The run takes 2 h 5 min.

## Cause

`predicted_unit_seconds` is 0.9 to 2.3 in that time.

## Fix

The first units to end are the short ones. The status has no ETA until 1% of the units, or 16 for each worker, are
saved. With 8 for each worker, this job still showed 1 h 8 min at 139 saved units, and 1 h 58 min to 2 h from 157 to
232.

## Cost

The ETA appears later.
