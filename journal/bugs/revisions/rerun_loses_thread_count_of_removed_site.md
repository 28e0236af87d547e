# Rerun loses thread count of removed site

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/rerun_loses_thread_count_of_removed_site.sh`.

## Symptom

A table has run at a site with cores_per_worker = 3. The user resumes it without that site, and then reruns a member
whose result depends on the thread count, as that of a parallel sum does. CONTROL=1 keeps the site.

Expected: "identical".

Observed: the member runs with one thread, and rerun reports a difference.

## Cause

KeepSiteIndices (placement.cc) keeps only the name of a removed site, so job.json has cores_per_worker = 1.

## Fix

A removed site keeps its cores_per_worker.

## Cost

None measured.
