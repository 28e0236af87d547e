# Signal during setup truncates results

Class: wrong answer. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/faults/signal_during_setup_truncates_results.sh`.

## Symptom

A linked model installs a handler that ends its time loop, and then loads its data before mc_run_ensemble. One worker
gets SIGUSR1 meanwhile, as from Slurm's --signal=USR1@300.

Expected: every saved result has all 20 days.

Observed: SIGUSR1 reaches a program's stop handler before mc_run_ensemble: 12 of 12 truncated results are saved, status
0. SIGTERM is handled.

## Cause

drain_signal.cc, InstallDrainHandler: handlers are chained only from then on, and the observer's WasRankTerminated
covers no warning signal.

## Fix

The observer treats every stop or warning signal from outside as SIGTERM, if the program reads it, or handles it before
mc_run_ensemble. Without the observer, such a signal is not seen.

## Cost

One discarded attempt.
