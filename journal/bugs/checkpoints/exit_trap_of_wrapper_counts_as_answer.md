# EXIT trap of a wrapper counts as an answer

Class: wrong answer. Found by: a tester.
Test: `tests/cases/bugs/checkpoints/exit_trap_of_wrapper_counts_as_answer.sh`.

## Symptom

bash with an EXIT trap died of the signal between two writes. Files of two days were stored, and the result was wrong.

## Cause

bash then catches the signal only to clean up, and the death of a process with a handler counted as its answer.

## Fix

Deaths by the signal are an answer only if those processes, or children that they have started since, have changed a file of the checkpoint.
Otherwise it is `SignalAnswer::kEmpty`, which another node's complete answer outweighs.
The first attempt let any normal exit count as an answer, and failed 2 of 10 runs: bash's child has the handler between fork and exec, and then exits with 0.

## Cost

By reading, a model that answers only through descriptors that are already open gets a warning and no checkpoint of several files, if the signal ends its wrapper.
A write that bash begins between the signal's delivery and its next test of that signal, or an EXIT trap that writes a checkpoint file, still counts.
