# Exit trap of wrapper counts as answer

Class: wrong answer. Found by: a tester of the fixes (members).
Test: `tests/cases/bugs/checkpoints/exit_trap_of_wrapper_counts_as_answer.sh`.

## Symptom

Bash with an EXIT trap catches `--checkpoint-signal` only to die, between two restart files. They are stored.

## Cause

A death by that signal counts as an answer, even if no process has exited by itself.

## Fix

Open. To avoid it: add `--checkpoint-commit`.

## Cost

None.
