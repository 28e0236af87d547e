# Cut during stage check accepts differing site

Class: wrong answer. Found by: a trial (stores and studies).
Test: `tests/cases/bugs/agreement/cut_during_stage_check_accepts_differing_site.sh`.

## Symptom

The second site's build gives 50% more in the second stage of a study, which reads a temporary file. The site is cut off
for nine times reissue_timeout just before its check reads that file from the master's site. After the cut it computes
many more rows, and both sites have workers until the end, but the check is never repeated. The run has status 0, and
the saved rows mix both builds.

## Cause

One failed repetition, here for an input that was out of reach, skipped the stage for the rest of that master.

## Fix

Tables and studies share one `ContextCheck`. It tries other units, lets a peer reproduce the context's own, and repeats
a failed series with backoff.

## Cost

None.
