# Simultaneous scripts swap functions

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/simultaneous_scripts_swap_functions.sh`.

## Symptom

Two scripts with different functions call metacomm.map with the same new output directory within milliseconds, as two
tasks of a job array would. A unit takes 5 s. Up to 40 such pairs are started.

Expected: each script gets the results of its own function, or is refused.

Observed: in about one pair of four, a script ends without an error and has the other function's results.

## Cause

CallClient::DiscardUnstartedCall and StoreFirstCall remove and write the call file without the directory's lock, and
wait_for_rows in python/metacomm/_table.py takes the file's stamp only after that, so it misses a replacement in
between. The script's own check skips units of 5 s.

## Fix

A script takes the lock `script.owner` before it reads or stores a call. A Pool keeps it until it is closed, and
`metacomm.map` until its master has started, so that another script can still add rows.

## Cost

None.
