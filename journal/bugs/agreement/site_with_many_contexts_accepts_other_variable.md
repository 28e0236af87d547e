# Site with many contexts accepts other variable

Class: wrong answer. Found by: work on the code (master).
Test: `tests/cases/bugs/agreement/site_with_many_contexts_accepts_other_variable.sh`.

## Symptom

Each of 66 workers has its own value of a harmless variable, and a later one has another RAIN_SCALE. The run had status 0,
and 154 of 400 results were wrong.

## Cause

After 64 new contexts of a site, the master admitted every further one without a record or a warning.

## Fix

The limit applies only to a context that is new in no other variables than those with 32 or more values, and only while
no context of the site has failed. A warning then names those variables.

## Cost

None.
