# Replacement master waits for standard input

Class: crash or hang. Found by: review of the result log and takeover.
Test: `tests/test_master_input.py`.

## Symptom

A restarted master waits for ever if it reads over 64 MiB of standard input. After a takeover, it also does if it reads
further into a file than the first master had.

## Cause

Only what had been forwarded was stored, and the agent neither had the rest nor could end the input early.

## Fix

A regular file is stored at the launch, up to 64 MiB. A master that has consumed all of a stored part of at least 1 MiB,
whose rest is lost, is killed, and the run ends with status 2. The same command resumes it. A shorter input without an
end, as from a terminal, stays open.

## Cost

Up to 64 MiB are copied at the launch. A takeover is refused if the master reads all of over 1 MiB from a pipe whose
writer had not closed it.
