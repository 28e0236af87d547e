# Outage of checked site fails it

Class: other. Found by: a trial (core and histories).
Test: `tests/cases/bugs/agreement/outage_of_checked_site_fails_it.sh`.

## Symptom

The second site has its own, correct build, and has saved some results. Its licence server is then down for up to 20 s,
just when the slower master's site saves the first reference result. Units have no side effects.

Expected: status 0. The site is checked after the outage, or is named as unchecked.

Observed: A site with its own, correct build has a short outage while it is checked: three repetitions fail at once, the
site is failed and the run has status 2. 0.3.0 gives status 0.

## Cause

ContextChecker::RecordUnchecked fails a context with other files after HasTriedEnoughUnits; fe47556e exempts only a
peer's outage, and nothing confirms that the site's other units succeed meanwhile.

## Fix

After three failed units, a checked worker reproduces one of the site's saved results instead.

## Cost

One execution at a checked site.
