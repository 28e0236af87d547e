# Reattach ignores unit timeout

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/clusters/reattach_ignores_unit_timeout.sh`.

## Symptom

A member hangs, and the terminal of `run` was closed. The user repeats the command with --unit-timeout 1s.

Expected: the member fails and the job ends with status 1, or the command is refused with status 2.

Observed: "reattached to the job", and no word about the option. The timeout is not in effect, and the job hangs.

## Cause

--unit-timeout changes options.config.settings in cli/launch/run.cc, but Launcher::Run in launcher/supervisor/run.cc
compares only config.text with the live plan.

## Fix

`run` refuses to reattach if --unit-timeout is given and differs from that of the running job.

## Cost

None measured.
