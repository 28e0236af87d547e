# Accepted change keeps the failure of a corrected file

Class: other. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/accepted_change_keeps_failure_of_corrected_file.sh`.

## Symptom

A row stayed failed after its file was corrected, despite `--accept-changes`.

## Cause

The log lacks the files of failed attempts.

## Fix

In a study, `--accept-changes` runs every failed row again.

## Cost

Rows that fail for another reason use their attempts again.
