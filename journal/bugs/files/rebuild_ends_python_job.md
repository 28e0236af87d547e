# Rebuild ends python job

Class: other. Found by: tester, files of members.
Test: `tests/cases/bugs/files/rebuild_ends_python_job.sh`.

## Symptom

A Python function runs the model with subprocess.run in a temporary directory, as in the example of files.md. The user
rebuilds the model while the job runs.

Expected: the script ends normally, with every result from the old build.

Observed: RefusedError at once. No copy of the old build exists, so the run cannot be completed in its revision.

## Cause

Observer::StartTracer sets pin_directory only for table workers, and only MemberRunner has an InstalledCode. A program
that a Python, C or Fortran unit starts is treated as a data file.

## Fix

Open.

## Cost

Unknown.
