# Other executable with binary output is accepted

Class: wrong answer. Found by: a reproduction of a known bug.
Test: `tests/cases/bugs/agreement/other_executable_with_binary_output_is_accepted.sh`.

## Symptom

Two sites have equal data and variables, and differ only in their build of the model. The second build writes ten times
the peak into a binary --output-file. The check sees other checksums, warns, and saves both kinds with status 0.

## Cause

Other bytes of a binary file gave only a warning.

## Fix

If no number of the result has been compared, the run ends at once with status 2. The numbers of a log do not count.

## Cost

A job that saves only binary files at unlike sites must add an array or a column, or `result_tolerance = inf`.
