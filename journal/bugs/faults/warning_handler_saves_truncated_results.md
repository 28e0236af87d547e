# Warning handler saves truncated results

Class: wrong answer. Found by: a trial (core and histories).
Test: `tests/cases/bugs/faults/warning_handler_saves_truncated_results.sh`.

## Symptom

A linked model has one handler for SIGTERM, SIGINT, SIGHUP and SIGUSR1, which sets a flag that ends its time loop. One
worker gets SIGUSR1, as from Slurm's --signal=USR1@300. SIGNAL=INT or SIGNAL=HUP selects another signal.

Expected: every saved result has all 20 days.

Observed: A linked model has its stop-flag handler also for SIGUSR1, SIGINT and SIGHUP. One such signal to one worker
(slurm --signal=USR1@300): 55 of 60 saved results are truncated, status 0.

## Cause

d1245275 covers only SIGTERM: Tracer::RecordSignal (rank thread) and InstallWarningHandlers/HasProgramHandledTermination
(drain_signal.cc) ignore the other signals that the program handles.

## Fix

The worker chains the program's handlers for SIGINT, SIGHUP, SIGUSR1, SIGUSR2 and SIGXCPU as that for SIGTERM, also
those that a unit installs. A signal that the program or its child sends changes nothing.

## Cost

A handler that only prints progress also costs the running attempt.
