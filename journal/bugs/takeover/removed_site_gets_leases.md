# Removed site gets leases

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/removed_site_gets_leases.sh`.

## Symptom

A table has run at the sites a and b. The user retries most units, and resumes without site b. The master then pauses.
CONTROL=1 keeps site b, without workers.

Expected: site a starts at least 50 of the remaining units during the pause.

Observed: it starts about ten, and then idles. Every unit also counts as a re-issue.

## Cause

A removed site stays in job.json, and LeaseScheduler waits for it like for a silent one. EndStartupIfDue leases to it,
for site_autonomy, every open unit below the highest saved one. Site a gets those only as copies for idle workers.

## Fix

The scheduler neither waits for a retired site nor presumes that it holds leases.

## Cost

None measured.
