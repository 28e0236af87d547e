# Restarted site refuses job

Class: crash or hang. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/faults/restarted_site_refuses_job.sh`.

## Symptom

Site s1 of three has saved results. Its agent is killed, as by a reboot, and for 8 s its program cannot start, as while
a file system is not mounted yet.

Expected: a warning, and all 600 units are saved.

Observed: about 2 s later the whole job ends with status 2 and the state `refused`.

## Cause

JobMonitor (launcher/supervisor/job_monitor.cc) overwrites each process's has_run with the new agent's, so
CheckStartFailures takes the site for one that has never started. Confirmed by the control, which kills the site's
workers instead of its agent, with the same 8 s of failed starts.

## Fix

JobMonitor keeps has_run across agents, and sets it for a process that was lost with its agent.

## Cost

None measured.
