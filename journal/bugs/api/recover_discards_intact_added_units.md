# Recover discards intact added units

Class: lost data. Found by: a trial (core).
Test: `tests/cases/bugs/api/recover_discards_intact_added_units.sh`.

## Symptom

A calibration calls mc_add_units for each result. Trial 1 is long, and still runs when the job is cancelled. The user
gives `recover`, as docs/takeover.md advises when a replica is gone for good, and resumes. No record of the log is lost
or damaged.

Expected: every result that was saved before the resume is kept.

Observed: status 0, and every saved result of an added unit is discarded and recomputed ("outcomes depended on lost
records"). accepts_loss holds for the whole launch, so each later restart of the master, as after a kill, discards them
again (KILLS_MASTER=1).

## Cause

DiscardDependentOutcomes (ensemble/master/loss_recovery.cc) takes the first unit without an outcome for a lost one, even
without a gap, and discards from FindDependentUnit of it. With mc_add_units, running units precede saved ones.

## Fix

A log without a new gap has every outcome from which its units were planned, so `recover` discards none.

## Cost

None measured.
