# Long argument stops table run

Class: other. Found by: a trial (sizes and limits).
Test: `tests/cases/bugs/tables/long_argument_stops_table_run.sh`.

## Symptom

Promise: a table may have 100 kB cells; placeholders expand in arguments and in `sh -c SCRIPT`.

Expected: a table run completes if an argument with a placeholder has more than 255 bytes.

Observed: the run ends at once with status 3 and "filesystem error: symlink_status: File name too long", both for a cell
of 300 bytes and for an `sh -c` script of 300 bytes with a short cell. Repeating the command does not help.

## Cause

ComputePathChecksum in src/table/member/staging/cell_files.cc passes each expanded argument to SelectTree as a path, and
ENAMETOOLONG is thrown instead of meaning "no such file". Confirmed by the limit: 255 bytes work, 256 fail.

## Fix

`SelectTree` takes a word that is no valid path for no file.

## Cost

None.
