# Full disk fails linked unit

Class: other. Found by: a trial (core).
Test: `tests/cases/bugs/api/full_disk_fails_linked_unit.sh`.

## Symptom

Unit 10 of a C program writes a temporary work file, and reports a failed write with strerror. The disk of that file is
full for a while (/dev/full stands for it), until three attempts of unit 10 have met that.

Expected: unit 10 runs again once there is space, and the status is 0.

Observed: status 1; unit 10 is saved as failed with "No space left on device".

## Cause

Only table members and Python calls give ExecutionOutcome::Kind::kHostFault. EnsembleAdapter::ComputeResult
(bindings/ensemble_api.cc) makes every nonzero return a failure, whatever errno or the message is.

## Fix

A nonzero return with errno ENOSPC or EDQUOT, or with their text in the message, is a fault of the host, as for table
members.

## Cost

A unit that fills the disk by itself fails after 12 attempts instead of 3.
