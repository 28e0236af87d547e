# Excluded host runs agreement check

Class: other. Found by: a trial (core and histories).
Test: `tests/cases/bugs/agreement/excluded_host_runs_agreement_check.sh`.

## Symptom

A host becomes faulty, and computes wrong values. The user stops the job, excludes that host, and resumes from a shell
with one more variable. The faulty host's worker is the first to connect. CONTROL=1 leaves out the variable.

Expected: no member runs on the excluded host, and the run has status 0.

Observed: the excluded host repeats a saved member, and its value refuses the whole resume with status 2. The message
blames the variable, and advises --recompute or a larger result_tolerance. A paused job starts that member too.

## Cause

ContextRelay gives a ContextTask to any worker of the context, and knows neither exclusions nor pauses.

## Fix

ContextRelay skips the workers of excluded hosts, and the master of a paused job sends no task.

## Cost

None.
