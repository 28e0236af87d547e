# Gateway failover hides time limit

Class: other. Found by: a trial (time bounds and limits).
Test: `tests/cases/bugs/faults/gateway_failover_hides_time_limit.sh`.

## Symptom

After a dispatcher's failover, a new allocation did not start a preempted member that fitted it.

## Cause

`WorkerAttach` lacked the host's time, so busy workers seemed unlimited. With that fixed, the case still failed in a third of its runs: the retry stayed in `kRetry` beside a new allocation with the failed host's name, while the other host lacked the time for it.

## Fix

`WorkerAttach` has `host_time`. A healthy worker leaves a retry to a better one only if that has the time for it. `SupplyTest.NewDispatcherKnowsTheTimeLimitOfBusyWorkers` and `UnitSelectorTest.RetryWaitsForAnotherWorkerOnlyIfThatHasTimeForIt` test them.

## Cost

One field in the wire protocol. `HostPacker` has its own choice of a retry's worker, which is unchanged.
