# Shared scratch directory remains after kill

Class: other. Found by: work on the code (members).
Test: `tests/test_scratch_file_system.py`.

## Symptom

The copy of large shared inputs in `--scratch-directory` stays for good if its last worker gets SIGKILL while it
removes the copy.

## Cause

Only the worker that removed the subdirectory `workers` removed the rest.

## Fix

A shared directory without that subdirectory has no user either. It is renamed to a name with the worker's process id
before its removal, so the host's next worker finds it after a kill at any step.

## Cost

None. After a kill of all of a host's processes, the copy stays until a worker starts there with that directory.
