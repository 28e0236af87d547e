# Generation id repeats after restore

Class: wrong answer. Found by: a trial (core and histories).
Test: `tests/cases/bugs/takeover/generation_id_repeats_after_restore.sh`.

## Symptom

The user backs up a finished table run without replicas, and appends rows 3.7 hours later. The master's host dies
meanwhile, with its disk. The user restores the backup, runs `recover`, and appends other rows. CONTROL=1 appends after
14 minutes.

Expected: every exported row has the result of its own parameters.

Observed: status 0, and new rows have the results of the lost rows.

## Cause

In ResultLog::AppendGeneration, `epoch() << 40` overflows, since an epoch is the Unix time in milliseconds. It wraps
every 4.66 h. A launch at an earlier phase than any before gets latest_id + 1, in the lost log and in the restored one.

## Fix

A generation id is the epoch shifted by 20 bits, plus bits of the log's hash, so it grows with time and stays below
2^63.

## Cost

None measured.
