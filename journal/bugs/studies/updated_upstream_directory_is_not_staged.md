# Updated upstream directory is not staged

Class: wrong answer. Found by: a tester (studies).
Test: `tests/cases/bugs/studies/updated_upstream_directory_is_not_staged.sh`.

## Symptom

A stage reads an upstream directory that is also its own output, and does not get those files.

## Cause

`AddDirectoryEntry` took every file below a declared output for an old one.

## Fix

A directory that `input` names itself is staged whole, as a file is.

## Cost

None.
