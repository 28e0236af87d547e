# Brief outage during stage check accepts differing site

Class: wrong answer. Found by: a trial (stores and studies).
Test: `tests/cases/bugs/agreement/brief_outage_during_stage_check_accepts_differing_site.sh`.

## Symptom

The second site's build gives 50% more in every row of a study. The four executions of the row that it repeats for its
check fail within a second, as when no licence is free. The check is never tried again, although both sites have workers
until the end. The run has status 0, and the rows mix both builds. A table run with the same fault tries other units,
and is refused.

## Cause

One failed repetition skipped the stage for the rest of that master.

## Fix

Tables and studies share one `ContextCheck`. It tries other units, lets a peer reproduce the context's own, and repeats
a failed series with backoff.

## Cost

A lasting failure costs three units in each series.
