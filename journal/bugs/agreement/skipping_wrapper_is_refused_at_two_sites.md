# Skipping wrapper is refused at two sites

Class: other. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/agreement/skipping_wrapper_is_refused_at_two_sites.sh`.

## Symptom

A wrapper skips the model if the member's output exists on the file system that both sites share. The sites have the
same data and differ only in a variable, so one member is repeated for the check, and then runs a last time.

Expected: status 0 with 60 results, as in release 0.3.0.

Observed: A wrapper that skips the model if its output exists, at two sites with the same data and a shared file system:
the run ends early with status 2, 'differs from revision 1 in: the new file peaks/2.txt', which is the checked member's
own output. An earlier build and 0.3.0 give status 0.

## Cause

context_checker_peers.cc, ReleaseHeldUnit (41c66a98): after DiscardExecutions the last run goes to the other site, which
has no writer mark for the output; input_file_monitor.cc, FindReplacement takes it for a replacement of the skipped
input.

## Fix

The answer to a check names the job's outputs that the repetition has used, and the master logs them. A known output no
longer counts as a new input at any site.

## Cost

The paths of those outputs in each answer, and once in the log.
