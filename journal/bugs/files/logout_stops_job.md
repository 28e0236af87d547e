# Logout stops job

Class: other. Found by: review of the documents (K51).
Test: `test_logout_that_kills_every_process_keeps_the_results` in `tests/test_launcher_settings.py`.

## Symptom

With systemd's `KillUserProcesses`, a logout ends the job's processes on that host.

## Cause

It is the administrator's rule that no process outlives its session.

## Fix

Inherent: metacomm does not override that rule. The test shows that the job stops, keeps its results and resumes.
docs/running.md names systemd's own way to keep a process, which was not run here.

## Cost

None.
