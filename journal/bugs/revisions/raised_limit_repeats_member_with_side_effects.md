# Raised limit repeats member with side effects

Class: wrong answer. Found by: a trial (client histories).
Test: `tests/cases/bugs/revisions/raised_limit_repeats_member_with_side_effects.sh`.

## Symptom

The user lowers a limit, and raises it 0.4 s later. Four running members with side effects start again at other workers, and
replace their files after they are saved. The status is 0.

## Cause

The master and the sites dropped the leases of withdrawn units, and the master queued restored units at once.

## Fix

A restored unit is leased again to the site that had it. Each new session of a site claims the withdrawn units that it still runs,
and the master queues only the others.

## Cost

Those units start one round trip later.
