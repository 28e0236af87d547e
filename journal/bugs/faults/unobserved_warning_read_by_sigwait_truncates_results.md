# Unobserved warning read by sigwait truncates results

Class: wrong answer. Found by: work on the code (review of the journal).
Test: `tests/cases/bugs/faults/unobserved_warning_read_by_sigwait_truncates_results.sh`.

## Symptom

A linked model blocks SIGUSR1, and has a thread that waits for it and then ends the time loop. The observer is off. The
worker gets SIGUSR1, as from Slurm's --signal=USR1@300.

Expected: every saved result has all 20 days.

## Cause

A blocked signal that a thread reads runs no handler, and only the observer sees the read (K26).

## Fix

The rank library defines `sigwait`, `sigwaitinfo` and `sigtimedwait`, and tells the worker of their signal.

## Cost

None.
