# Own cpu limit discards result

Class: other. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/faults/own_cpu_limit_discards_result.sh`.

## Symptom

Each unit gives its solver a budget of processor time with setrlimit, and its SIGXCPU handler ends the iteration. Unit 3
does not converge, and returns -1 after its budget.

Expected: the job ends with 6 saved results, and unit 3 runs at most 3 times.

Observed: A unit bounds its solver with setrlimit(RLIMIT_CPU) and its own SIGXCPU handler: its valid result is discarded
as an outside interruption 52 times, and the unit then fails (status 1).

## Cause

src/ensemble/worker/drain_signal.cc, IsFromUnit and RequestDrain (7422ce39): SI_KERNEL counts as outside also for a
limit that the program has set.

## Fix

The kernel's SIGXCPU counts as the unit's own signal, as in 0.3.0. One that a process sends from outside still discards
the attempt.

## Cost

None.
