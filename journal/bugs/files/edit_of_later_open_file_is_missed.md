# Edit of later open file is missed

Class: wrong answer. Found by: review of the known limits.
Test: `test_edit_of_a_file_that_stays_open_ends_the_run`.

## Symptom

A worker reads 256 data files, and then opens another one, which it keeps open. An edit of that file reaches later
results, with status 0.

## Cause

RetainedInputs ignored every file after its first 256.

## Fix

That bound no longer applies to files that stay open or mapped.

## Cost

One listing of the worker's open files for each attempt that reads a further file.
