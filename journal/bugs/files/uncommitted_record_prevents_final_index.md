# Uncommitted record prevents final index

Class: other. Found by: an intermittent failure of the test suite.
Test: `test_damage_is_repaired_from_replica` in `tests/test_result_log.py`, and
`ResultLogTest.PreparedCheckpointIsWrittenAlthoughALaterRecordIsUncommitted`.

## Symptom

After some runs with replicas, `verify` reported damaged units only as missing.

## Cause

The log wrote its final index only if every record was committed when it was closed. The last one could still be on its
way to a replica.

## Fix

The master takes the checkpoint at the position whose commit it awaits before it ends.

## Cost

None measured.
