# Suspended site outlives job

Class: other. Found by: developer, sites.
Test: `tests/cases/bugs/known/suspended_site_outlives_job.sh`.

## Symptom

K44. The only host of a manual site is suspended until the job has ended. Its command then runs for twice
`site_autonomy`, and at least an hour.

## Cause

No process remains to tell it of the end.

## Fix

A site's only host exits after 20 times `reissue_timeout` if it has lost the master in a suspension of over `reissue_timeout`,
and the master's site refuses connections. A host that was not suspended keeps waiting, since the master's site may have rebooted.

## Cost

If such a suspension coincides with a reboot of the master's site, and the job is not started again within that time, the
host's command must be repeated too.
