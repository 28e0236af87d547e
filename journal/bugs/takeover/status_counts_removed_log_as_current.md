# Status counts a removed log as current

Class: wrong status. Found by: CI, in `test_replica_whose_directory_is_removed_copies_everything_again`.
Test: `LeadershipTest.HolderIsNotCurrentWhileItsLogIsAbsent`.

## Symptom

For about a second after a replica's directory was removed, the status said that takeover was available. The master's host was lost
in that second, and the job rightly waited for it.

## Cause

The agent took the log's position from its process, which notices a removal after two checks.

## Fix

The agent's own scan looks for the log, and a holder without one is not current. The status can still be one scan, 100 ms, old, so the test waits for a later one.

## Cost

One `open` in each scan.
