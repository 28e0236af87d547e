# Marker of other site ends job after master crash

Class: crash or hang. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/marker_of_other_site_ends_job_after_master_crash.sh`.

## Symptom

Two sites share a file system. Members have side effects, and test the empty file `flood_seen` to decide whether to log
an alert. A member of site home creates it while site away has a long member. Then the master is killed. Its successor
takes the job's own marker for a change by the user, since the writer marks are per site directory, and ends the job. A
cancel and resume does the same.

Expected: status 0, and all 80 members are saved. A master's crash costs only time.

## Cause

The refusal of a new marker relied on writer marks, which each site directory has for itself.

## Fix

The refusal of new markers is undone, so ../agreement/resume_with_side_effects_accepts_new_marker.md is open.

## Cost

None.
