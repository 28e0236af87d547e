# Copied cell files discard results

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/copied_cell_files_discard_results.sh`.

## Symptom

The cells of a table name files of 17 MB. The user copies the project with `cp -r`, which keeps every byte but not the
modification times, and continues the run in the copy.

Expected: the run continues, and keeps its saved results.

Observed: status 2, "differs in the files that the cells of units 0-1 name". The only way on, --accept-changes, discards
every saved result and computes it again.

## Cause

ComputePathChecksum in table/member/staging/cell_files.cc uses the modification time of a file above 16 MiB, and
FindRowsWithChangedFiles in table/member/table_resume.cc takes another checksum for a changed row.

## Fix

`table.bin` version 4 has checksums of the contents alone. An older table is compared by its own rule once.

## Cost

Each start reads the large files that cells name.
