# Cut blocks unit that loads library

Class: other. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/faults/cut_blocks_unit_that_loads_library.sh`.

## Symptom

Units take 4 s, and load a library with dlopen, as some numerical libraries do at their first call. The remote site s1
is cut off for 30 s, beginning during its first units.

Expected: the two workers of s1 start about 14 units during the cut.

Observed: they start none. Each holds its finished result until the link returns. With a unit_timeout, that wait counts
toward the attempt, and the finished results are dropped as failed attempts.

## Cause

After a unit that has loaded code, WorkerProcess::ComputeUnits (ensemble/worker/worker_process.cc) blocks in
RequestAdmission before FinishUnit, and only the master can admit a new fingerprint. Confirmed by the control, which
loads the same library in main.

## Fix

After 3 s without a verdict, the worker goes on with further units. The master checks its fingerprint with each result
(`cut_loses_results_after_library_load`). A failure still waits for the verdict.
`test_results_of_a_library_that_is_refused_late_are_not_saved` covers the refusal.

## Cost

None.
