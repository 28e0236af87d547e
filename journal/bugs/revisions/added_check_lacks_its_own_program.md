# Added check lacks its own program

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/added_check_lacks_its_own_program.sh`.

## Symptom

A finished table run is resumed with `--check './checker -q .'`. The checker is a compiled program of over 64 KiB (here
a copy of grep), and every saved standard output passes it.

Expected: status 0, with all results kept.

Observed: status 2, "the saved result of unit 0 does not pass the added --check". The advised --accept-changes discards
every result, and each recomputed member then passes the same check.

## Cause

RunCheckCommand in cli/launch/saved_result_check.cc stages only the files that table.bin has inline, so the shell does
not find a larger checker, or a larger file that it names. Its message is not shown.

## Fix

The check's directory gets the staged scripts and programs, of any size, and no staged data file, which the member may
have overwritten.

## Cost

None measured.
