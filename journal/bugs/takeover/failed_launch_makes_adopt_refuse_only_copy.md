# Failed launch makes adopt refuse only copy

Class: other. Found by: a trial (histories).
Test: `tests/cases/bugs/takeover/failed_launch_makes_adopt_refuse_only_copy.sh`.

## Symptom

A table run with replicas finishes. The user resumes it with two other hosts that cannot be reached, as after a typing
error, so the launch has status 2 and no master serves it. Then the output directory is lost. The old replicas have the
only copy of the current results, but they were retired before the launch, so --adopt refuses them, and export fails on
their hosts.

Expected: "A refused resume changes nothing" (CHANGELOG.md), so --adopt with the old hosts restores the results.

## Cause

Dropped replicas are retired before the launch, and `--adopt` takes no retired replica.

## Fix

Only a logged discard retires a dropped replica (../../outdated-copies.md).

## Cost

None.
