# Checkpoint ignores added input

Class: wrong answer. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/checkpoints/checkpoint_ignores_added_input.sh`.

## Symptom

A unit reads every file of the directory `events`. The job is cancelled while the unit has a checkpoint, a missing event
file is added, and the job is resumed.

Expected: the sum of 100 steps with both events, or a refusal with status 2.

Observed: status 0 and a saved sum of which the first steps lack the new event. A new file that the unit had looked for
in vain, such as an optional override, has the same effect.

## Cause

FileRules::TakeSnapshot (ensemble/observer/file_rules.cc) lists only the files that were read, without directory
listings and failed lookups, and AdoptInputs (ensemble/checkpoint/checkpoint_session.cc) accepts any superset. Confirmed
by the control, which edits the existing event file instead.

## Fix

A checkpoint has its first attempt's start time. A continuation that reads a data file which has changed since, and
which no earlier attempt has read, starts again (CheckpointInputs). That also covers optional files. Comparing listings
would restart a member in every allocation if its directory gains a log. Not covered: a unit that only lists or stats
the new file, and unobserved sites.

## Cost

A member also starts again if a file that only its later steps read arrives or is touched after its start.
