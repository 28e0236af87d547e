# Moved master skips queued file check

Class: wrong answer. Found by: the end-to-end tests, under load.
Test: `test_moved_master_compares_a_later_file_with_another_name` in `tests/test_replica_sites.py`, which meets the race by chance.

## Symptom

A moved master is refused for a file that differs from the origin's. Its successor reads the same file, and ends with status 0.

## Cause

The callbacks post the files that they have read to the progress thread. A master that only replays can stop that thread
before it has run the check, and the final comparison then lacks those files.

## Fix

The files wait in a queue, which the final comparison empties first.

## Cost

None.
