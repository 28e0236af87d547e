# Study site lost before check is accepted

Class: wrong answer. Found by: a trial (stores and studies).
Test: `tests/cases/bugs/agreement/study_site_lost_before_check_is_accepted.sh`.

## Symptom

The second site's build gives 50% more in every row of a study. It saves a row, and is cut off for good while its check
waits behind its next row. The master's site has idle workers, and could repeat that saved row, as it does in a table
run. The study instead gives up the check, and has status 0 with the wrong row.

## Cause

Only a table's check could pass to a peer.

## Fix

Tables and studies share one `ContextCheck`. It tries other units, lets a peer reproduce the context's own, and repeats
a failed series with backoff.

## Cost

None.
