# Master of other abi refuses resume

Class: other. Found by: a trial (core).
Test: `tests/cases/bugs/api/master_of_other_abi_refuses_resume.sh`.

## Symptom

A job has a little-endian and a big-endian site. It is cancelled, and resumed with master_site set to the other site.
The program, its arguments and the value of every input are unchanged. There is no fault.

Expected: the resume completes the job, with status 0.

Observed: status 2, "differs in: inputs (among units 1-267)". By the code, the advised --accept-changes discards every
saved result of a calibration, and a shared input is refused in the same way.

## Cause

ExperimentGuard::RecordInputs and InputAudit::CheckInput hash the inputs as the master's ABI packs them, and the
fingerprint has the digest of the packed shared input. Neither records that ABI.

## Fix

The log records the first master's ABI. A master of another ABI converts inputs and the shared input to it before it
hashes them. Another executable still needs --accept-changes.

## Cost

One conversion per input on such a master.
