# Suspended site outlives job

Class: other. Found by: work on the code (sites).
Test: `tests/cases/bugs/clusters/suspended_site_outlives_job.sh`.

## Symptom

K44. The only host of a manual site is suspended until the job has ended. Its command then runs for twice
`site_autonomy`, and at least an hour.

## Cause

No process remains to tell it of the end.

## Fix

Open: the site sees the same as in an outage of the master's site, through which it must keep its results. Exiting after a
suspension if that site refuses connections was built, and undone (`earlier_pause_ends_site_after_master_crash`).

To avoid it: stop that command yourself.

## Cost

None.
