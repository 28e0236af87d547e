# Drain compares two clocks

Class: crash or hang. Found by: review of the steering commands.
Test: `test_cancel_with_drain_saves_the_running_units`.

## Symptom

`cancel --drain` on a host whose clock is ahead of the master's waits for that difference. If it is behind, the command
accepts a site's report from before the pause.

## Cause

DrainJob compared its own time with the master's time of each site's latest report.

## Fix

The time of the pause is that of the master's first paused status.

## Cost

None.
