# Recover after takeover hangs on fences

Class: hang. Found by: an independent tester.
Test: `tests/cases/bugs/outages/recover_after_takeover_hangs_on_fences.sh`.

## Symptom

After a takeover and `recover`, units with side effects never started.

## Cause

The master needed a fence epoch above the range of its takeover count, and was never granted one.

## Fix

It may leave the range if every site follows it, or after `recover`. See ../../takeover-count.md.

## Cost

None.
