# Removed directory returns after power loss

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/removed_directory_returns_after_power_loss.sh`.

## Symptom

A power loss ends a job with replicas. The user abandons that run: `metacomm cancel out`, `rm -rf out`, and starts
another experiment in ./out. After the refusal, the user cancels and removes it twice more. CONTROL=1 leaves out the
power loss.

Expected: the new experiment runs, at the latest once the restored directory has been cancelled and removed.

Observed: each `run` restores the abandoned run and has status 2. No command or option frees the path.

## Cause

RestoreRun follows the replicas' marker awaits_origin. Neither `cancel` of a stopped job nor a refused launch, which has
copied every result to the origin, removes it (LogHolder::UpdateOriginMarker).

## Fix

`cancel` of a stopped job removes the replicas' marker over ssh, and the message of a restoration says so. A program
with other arguments restores nothing.

## Cost

None measured.
