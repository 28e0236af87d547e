# Added hosts hide run from new disk

Class: lost data. Found by: a trial (core and histories).
Test: `tests/cases/bugs/takeover/added_hosts_hide_run_from_new_disk.sh`.

## Symptom

The user adds five hosts to a live table run. The origin host then dies with its disk, and a replica finishes the job.
The origin returns with a new disk, and the user repeats `run` there, as takeover.md says. CONTROL=1 adds one host.

Expected: the results are copied from the replicas.

Observed: status 0 and no message; a new run replaces every saved result.

## Cause

Without job.json, ListHeldRuns asks only the five hosts that the current list would make replicas. Those answer that
they have no run. It asks the site's other hosts only with --adopt.

## Fix

The gateways' hosts are asked too. Every host that had a process of the run names its replicas' hosts, and those are
asked next.

## Cost

None measured.
