# Given up log of second site cannot be exported

Class: other promise. Found by: an independent tester.
Test: `tests/cases/bugs/outages/given_up_log_of_second_site_cannot_be_exported.sh`.

## Symptom

`export` refuses the given-up log of a replica.

## Cause

`table.bin` and the job were looked for beside the log, and a replica has them in `holders`.

## Fix

They are copied from the holder's directory.

## Cost

None.
