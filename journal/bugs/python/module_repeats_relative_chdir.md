# Module repeats relative chdir

Class: other. Found by: a trial (bindings).
Test: `tests/cases/bugs/python/module_repeats_relative_chdir.sh`.

## Symptom

A module calls `os.chdir("data")` when it is imported. Every unit fails with FileNotFoundError. With a path that exists,
units run in another directory than the script.

## Cause

A worker starts in the call's directory, and its import repeats the change.

## Fix

During those imports, a change to a missing directory has no effect. The worker then returns to the call's directory.

## Cost

A module that reads a relative path before its `os.chdir` still fails, and names that path.
