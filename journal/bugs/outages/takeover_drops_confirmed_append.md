# Takeover drops confirmed append

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/outages/takeover_drops_confirmed_append.sh`.

## Symptom

`run --append` had status 0 after a takeover, without its rows.

## Cause

It checked the row count once, in a log that was then given up.

## Fix

The command checks its rows again at the end, and resumes the job once to add them. Otherwise its status is 3.

## Cost

One more launch in that case.
