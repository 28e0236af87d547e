# Reused output hides other executable

Class: wrong answer. Found by: a reproduction of a known bug.
Test: `tests/cases/bugs/agreement/reused_output_hides_other_executable.sh`.

## Symptom

Each member leaves its output on a file system that both sites share, and skips the model if that output exists. The
sites differ only in their build, and the second gives ten times the peak. The check's repetitions skip the model, so
the site agrees.

## Cause

A repetition that had skipped the differing executable counted as an agreement.

## Fix

A peer's execution that has no side effect, and runs none of the programs that differ, counts as a failure. Results that
a round leaves unchecked end the run with status 2.

## Cost

Sites with other builds and one file system need `result_tolerance = inf` for such a wrapper. If they differ only in
variables, the reused output still counts.
