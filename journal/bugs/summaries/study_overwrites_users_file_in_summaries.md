# Study overwrites users file in summaries

Class: lost data. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/summaries/study_overwrites_users_file_in_summaries.sh`.

## Symptom

A study replaced the user's own `summaries/hazard.nc`.

## Cause

No check covered that directory.

## Fix

A file that `summaries.index` lacks is refused, before the launch and before each write.

## Cost

None.
