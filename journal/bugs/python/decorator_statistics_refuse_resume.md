# Decorator statistics refuse resume

Class: other. Found by: a trial (clients).
Test: `tests/cases/bugs/python/decorator_statistics_refuse_resume.sh`.

## Symptom

A decorator adds up run times through a helper function. The script calls the model once before metacomm.map, and is run
twice, unchanged.

Expected: the second run returns the saved values.

Observed: Plain use: an unchanged script cannot resume if a timing decorator updates its totals through a helper, an
alias (entry = self.stats[name]) or 'with watch:', and the script called the model once; a class decorator with
self.start = time.time() needs no such call.

## Cause

14959328: closures.py find_changed_keys sees only direct stores, so the totals are sent AND digested.

## Fix

The decorator part of 14959328 is undone: each process has its own containers and attributes of a decorator.

## Cost

python/closure_container_setting_does_not_travel needed another fix.
