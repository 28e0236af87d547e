# Other executable of unchecked site is accepted

Class: wrong answer. Found by: a reproduction of a known bug.
Test: `tests/cases/bugs/agreement/other_executable_of_unchecked_site_is_accepted.sh`.

## Symptom

Two sites differ only in their build of the model: the second gives ten times the peak. Each member creates its own
archive directory with mkdir, so a repetition fails. The site cannot be checked, and its results are saved with status
0.

## Cause

Units that failed when they were repeated ended the check with a warning.

## Fix

Results that a round leaves unchecked end the run with status 2. If the sites have their own file systems, the peer's
only execution is compared with the held result.

## Cost

A correct site that cannot be checked needs `result_tolerance = inf`.
