# Own input files slow pool

Class: other. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/python/own_input_files_slow_pool.sh`.

## Symptom

Each unit of a Pool reads one small file of its own.

Expected: units 900 to 999 take at most 5 times the worker's processor time of units 10 to 109.

Observed: A Pool whose units each read their own file: the worker's processor time grows to 7.3 ms per unit at unit
1,000 (an earlier build 1.5 ms, 0.3.0 0.1 ms); 39 units/s against 257 and 2,526.

## Cause

retained_inputs.cc, ForgetChangedFiles (afb1797e): checks up to 2,048 files, not 256, and apparently before every unit
(kMinIdleTime is 100 us).

## Fix

The worker checks its files only before its first unit of a new call. It also dropped its caches after 256
files, which was undone (files/own_input_files_repeat_library_setup).

## Cost

None.
