# Slow first check postpones the checks of inputs

Class: wrong status. Found by: CI.
Test: `test_status_says_that_the_holders_cannot_read_an_input_file`, which showed it once, by chance.

## Symptom

Two minutes after an `--input` file was moved away, the status still said that takeover was available.

## Cause

By reading: a holder waits 100 times as long as its last check took, and the first check also syncs a marker or copies the files.

## Fix

Open. `experiments/input_check_interval.patch` lets the wait follow the shorter of the last two checks. With it, the 16 tests of `test_takeover_steering.py` passed,
but of four cases on an overloaded machine one failed and one did not end. That was not examined.

## Cost

With the patch, one more check at the start, and after each that took longer than its predecessor.
