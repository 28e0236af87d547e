# Other executable with two percent bias is accepted

Class: wrong answer. Found by: a reproduction of a known bug.
Test: `tests/cases/bugs/agreement/other_executable_with_two_percent_bias_is_accepted.sh`.

## Symptom

Two sites differ only in their build of a deterministic model, whose parameter is an integer. Every peak of the second
build is 2.5% higher, which is 25 times result_tolerance. The check measures that, warns, and saves both kinds with
status 0.

## Cause

If the multiplication of the inputs changed nothing, any difference below 3% gave only a warning.

## Fix

That now holds only for values that are at most two steps of their last decimal digit apart.

## Cost

An unstable model without floating-point parameters may need a larger `result_tolerance`.
