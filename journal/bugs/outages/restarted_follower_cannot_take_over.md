# Restarted follower cannot take over

Class: hang. Found by: an independent tester.
Test: `tests/cases/bugs/outages/restarted_follower_cannot_take_over.sh`.

## Symptom

After a reboot of the follower, `takeover` was refused until the first site returned.

## Cause

Each start of its agent removed the master's command and inputs, which only a master sends.

## Fix

The following site keeps those of the same launch.

## Cost

None.
