# Wildcard output file keeps old rows

Class: wrong answer. Found by: a tester (known bugs).
Test: `tests/cases/bugs/tables/wildcard_output_file_keeps_old_rows.sh`.

## Symptom

A model appends to an old file that a wildcard of `--output-file` declares, and the old rows are saved.

## Cause

Only columns and arrays were checked for appends.

## Fix

Whole files are checked too. The member fails, and the message names the removal of the file, or `--input` for a file that
the output must begin with.

## Cost

An input that such a wildcard matches, and to which a wrapper appends, needs `--input`.
