# Output reused after reading hides site

Class: wrong answer. Found by: tester, site checks and histories.
Test: `tests/cases/bugs/checks/output_reused_after_reading_hides_site.sh`.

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

Open: every repetition returns the first execution's output, which metacomm must not remove. A correct site with its own
settings file shows the same evidence, and an attempt to fail sites by a differing file was undone for that reason
(queue_name_in_report_is_refused.md).

To avoid it: let the member always replace its output; a resume already skips saved members.

## Cost

None.
