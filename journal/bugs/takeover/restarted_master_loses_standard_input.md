# Restarted master loses standard input

Class: wrong answer. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/restarted_master_loses_standard_input.sh`.

## Symptom

A calibration reads its number of rounds from standard input on the master, as `metacomm run -- ./model < settings.txt`,
and has a default of 3. The master is killed once in the second round.

Expected: the job has the 8 rounds of its standard input, or ends with a nonzero status.

Observed: status 0 after 3 rounds. `metacomm retry` has the same effect with no fault, because it restarts the master.

## Cause

ForwardStandardInput in launcher/supervisor/console.cc feeds a FIFO once. AgentDaemon::StartAgent gives every master
that descriptor, so a restarted one reads end-of-file. Nothing stores the bytes or compares them.

## Fix

The launcher stores what it forwards in run/master_input, which is mirrored. Every later master of the launch reads it
from the beginning, and gets the end of the file only where the first one would have.

## Cost

Up to 64 MiB are stored on each holder. A later master that needs more than is stored waits, with a message in its
agent's log.
