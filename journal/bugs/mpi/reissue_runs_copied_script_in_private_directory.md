# Reissue runs copied script in private directory

Class: crash. Found by: independent test of the clients.
Test: `tests/cases/bugs/mpi/reissue_runs_copied_script_in_private_directory.sh`.

## Symptom

A copied script with `cd "$(dirname "$0")"` fails in every replay.

## Cause

The redirected `execve` gave the interpreter the private path.

## Fix

If the real file has the same `#!` line, the call is not redirected. The interpreter then opens the script in the view.

## Cost

None.
