# Batch variables lack check against manuals

Class: other. Found by: review of the documents (K81).
Test: none, since neither PBS nor LSF runs in the tests.

## Symptom

The ignored variables of PBS and LSF had not been compared with their manuals.

## Cause

Neither system was at hand.

## Fix

Excerpts of Torque's qsub(1) and of the LSF reference were compared with the patterns. They lacked `LS_LICENSE_SERVER_*`
and `BSUB_*`. docs/internals/testing.md lists what has never run.

## Cost

None.
