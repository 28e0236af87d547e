# Upstream directory that is also an output is dropped

Class: wrong answer. Found by: a tester (studies).
Test: `tests/cases/bugs/studies/upstream_directory_that_is_also_an_output_is_dropped.sh`.

## Symptom

A stage reads an upstream directory that is also its own output, and does not get those files.

## Cause

`AddDirectoryEntry` took every file below a declared output for an old one.

## Fix

A directory that `input` names itself is staged whole, as a file is.

## Cost

None.
