# Unit over cpu limit runs 52 times

Class: other. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/faults/unit_over_cpu_limit_runs_52_times.sh`.

## Symptom

A site has a soft limit on processor time (ulimit -S -t), and unit 3 loops forever. The program has the SIGXCPU handler
that gfortran's runtime gives every program: it prints a backtrace, and raises the signal again.

Expected: unit 3 fails after max_attempts executions, and the job ends with status 1.

Observed: Under a soft ulimit -t, an endless unit of a program with a re-raising SIGXCPU handler (like gfortran's
backtrace handler) runs 52 times before it fails; 3 times in an earlier build.

## Cause

src/ensemble/worker/drain_signal.cc, IsFromUnit and RequestDrain (7422ce39): sets ExitReason::kRestart, so the crash is
not charged.

## Fix

The kernel's SIGXCPU counts as the unit's own signal, as in 0.3.0. One that a process sends from outside still discards
the attempt.

## Cost

None.
