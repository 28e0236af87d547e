# Gateway pauses postpone host death

Class: other. Found by: a trial (time bounds and limits).
Test: `tests/cases/bugs/faults/gateway_pauses_postpone_host_death.sh`.

## Symptom

With a stall of 0.85 s every 8 s, a dead host's units ran again after 54 s.

## Cause

Each pause of the gateway restarted the timeout of every rank that was not nearly dead.

## Fix

While any rank is heard between the pauses, they postpone a death by half a rank timeout in all: 26 s for the default 30 s. A gateway that hears nobody between them still waits. `FailureDetectorTest.RepeatedPausesKeepADeathWithinTheReissueTimeoutOfRunningTime` tests it.

## Cost

A rank that reaches no gateway for 87% of `reissue_timeout`, while others do, is dead although the gateway was often paused.
