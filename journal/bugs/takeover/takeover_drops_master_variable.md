# Takeover drops master variable

Class: wrong answer. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/takeover_drops_master_variable.sh`.

## Symptom

A calibration is started as `ROUND_COUNT=8 metacomm run ...`; only the master uses that variable. Its process hangs, and
a replica takes over.

Expected: the job has 8 rounds, or ends with a nonzero status, or `status` says that takeover is unavailable.

Observed: status 0 and no message, after the program's default of 3 rounds.

## Cause

MasterCommand (launcher/takeover/holder_directory.h) has the command and the working directory, but no variables, so
HolderSlot::AdjustCommand starts the master with those of an ssh login. Nothing compares them with the first master's.

## Fix

The origin stores its variables, except those of its session, in run/master_variables (mode 0600). The file is mirrored,
applied to every master, and removed when the job stops.

## Cost

The replicas' hosts get the values of the variables.
