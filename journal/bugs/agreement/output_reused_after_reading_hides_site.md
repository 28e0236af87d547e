# Output reused after reading hides site

Class: wrong answer. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/agreement/output_reused_after_reading_hides_site.sh`.

## Symptom

Each member reads its settings, and then skips the model if its output exists on the shared file system. One site has
outdated settings, which change its results tenfold.

Expected: every result is that of the master's data, or the job has a nonzero status.

Observed: reused_output_hides_differing_site in another form: the wrapper reads the differing file before it tests for
its output; 28 of 60 wrong, status 0.

## Cause

context_checker_samples.cc, FindSkippedFile: detects reuse only by an unread file, not by an output that the repetition
did not write.

## Fix

A repetition's answer says whether it has written a file. If none has, and they have read a file that the job has written
and no other unit has used, the comparison is void. A site that differs only in data then fails, as in
../agreement/reused_output_hides_differing_site.md. A file that other units use is a cache
(`agreement/shared_cache_is_accepted_at_two_sites.sh`).

## Cost

A job whose members reuse their outputs on a file system that both sites share is refused if a data file differs, even a
harmless one such as a site's settings. No execution can show that it is harmless. `result_tolerance = inf` accepts it.
