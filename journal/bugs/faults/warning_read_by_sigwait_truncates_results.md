# Warning read by sigwait truncates results

Class: wrong answer. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/faults/warning_read_by_sigwait_truncates_results.sh`.

## Symptom

A linked model blocks SIGTERM and SIGUSR1, and has a thread that waits for them and then ends the time loop. The worker
gets SIGUSR1, as from Slurm's --signal=USR1@300.

Expected: every saved result has all 20 days.

Observed: A linked program's sigwait thread takes SIGUSR1 and ends the time loop: 26 of 30 truncated results are saved,
status 0. SIGTERM is handled.

## Cause

7422ce39 covers only handlers; the observer's WasRankTerminated covers no warning signal.

## Fix

The observer treats every stop or warning signal from outside as SIGTERM, if the program reads it, or handles it before
mc_run_ensemble. Without the observer, such a signal is not seen.

## Cost

One discarded attempt.
