# Other executable with other standard output is accepted

Class: wrong answer. Found by: a reproduction of a known bug.
Test: `tests/cases/bugs/agreement/other_executable_with_other_standard_output_is_accepted.sh`.

## Symptom

Two sites differ only in their build of a model, which writes its rain to a file and prints its peak. Both are saved.
The second build prints ten times the peak. Both kinds are saved with status 0, and without a warning.

## Cause

Beside a numeric field, the standard output was taken for a log.

## Fix

It is a log only if it has words.

## Cost

A result that is printed with a label is still not compared.
