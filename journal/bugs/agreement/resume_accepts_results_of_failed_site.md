# Resume accepts results of failed site

Class: wrong answer. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/agreement/resume_accepts_results_of_failed_site.sh`.

## Symptom

All members but the first read levee.txt, of which the second site has an outdated version. The master's site reads it
while the second is in a long member, so the run ends with status 2. The user resumes without the second site.

Expected: status 2 until `metacomm retry` has discarded that site's results.

Observed: A further check fails a site whose results were all saved while it was trusted: status 2. A resume without
that site and without a retry has status 0 and only a warning, with 5 of 12 results known to be wrong.

## Cause

context_checker.cc, RecordFailure: has_unlisted_results is not durable, so RefuseDisputedResults finds no units.

## Fix

Before the verdict, the log names the saved unit that the peer has not reproduced. It is disputed until a retry discards
it.

The site's other earlier results are not listed, so use `retry --site`, as the message says. If the failed comparison
was of a held unit with side effects, no saved unit is named.

## Cost

One log record.
