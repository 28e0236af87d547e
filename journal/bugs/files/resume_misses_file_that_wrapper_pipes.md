# Resume misses file that wrapper pipes

Class: wrong answer. Found by: work on the code (review of the journal).
Test: `tests/cases/bugs/files/resume_misses_file_that_wrapper_pipes.sh`.

## Symptom

A wrapper script starts a C model as `cat scale.txt | ./model`. The file is edited between a cancellation and the
resume.

Expected: every result has the first version's value, or the resume has a nonzero status.

## Cause

The observer starts inside the linked program. A process that the wrapper has started before reads the file, and the
program sees only a pipe.

## Fix

[Observed or declared](../../observed_or_declared.md): the wrapper is traced from its start.

## Cost

None.
