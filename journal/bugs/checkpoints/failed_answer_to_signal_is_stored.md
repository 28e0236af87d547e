# Failed answer to signal is stored

Class: wrong answer. Found by: a tester (members).
Test: `tests/cases/bugs/checkpoints/failed_answer_to_signal_is_stored.sh`.

## Symptom

The time limit ends one rank before it has answered `--checkpoint-signal`. `mpiexec` has status 0, and the mixed files are
stored.

## Cause

Any exit status below 128 counted as an answer.

## Fix

An answer is complete only if every process that handles the signal has exited, and no other signal has ended it.

## Cost

None.
