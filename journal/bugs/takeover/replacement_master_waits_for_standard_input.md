# Replacement master waits for standard input

Class: crash or hang. Found by: review of the result log and takeover.
Test: `tests/test_master_input.py`.

## Symptom

A restarted master waits for ever if it reads over 64 MiB of standard input. After a takeover, it also does if it reads
further into a file than the first master had.

## Cause

Only what had been forwarded was stored, and the agent neither had the rest nor could end the input early.

## Fix

A regular file is stored at the launch, up to 64 MiB. A master that waits for more than is stored is killed, and the run ends
with status 2. The same command resumes it.

## Cost

Up to 64 MiB are copied at the launch.
