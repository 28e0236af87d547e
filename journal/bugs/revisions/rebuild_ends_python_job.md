# Rebuild ends python job

Class: other. Found by: a trial (files of members).
Test: `tests/cases/bugs/revisions/rebuild_ends_python_job.sh`.

## Symptom

A Python function runs the model with subprocess.run in a temporary directory, as in the example of files.md. The user
rebuilds the model while the job runs.

Expected: the script ends normally, with every result from the old build.

Observed: RefusedError at once. No copy of the old build exists, so the run cannot be completed in its revision.

## Cause

Observer::StartTracer sets pin_directory only for table workers, and only MemberRunner has an InstalledCode. A program
that a Python, C or Fortran unit starts is treated as a data file.

## Fix

The tracer copies the code of a unit's children, and `ChildCode` gives them the copy after a change. The script's own
check runs the new build, so it only warns once a logged file has changed. `tests/python/test_python_child_code.py` has
programs, libraries, scripts and modules, and units that build their own model.

Paths are redirected only on x86-64. For a `Pool`, see python/rebuild_ends_pool_call.

## Cost

One copy of that code for each launch and site directory, and a few lookups each time that a child opens it.
