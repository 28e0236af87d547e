# Decorator default hides setting

Class: wrong answer. Found by: tester, clients.
Test: `tests/cases/bugs/calls/decorator_default_hides_setting.sh`.

## Symptom

A decorator reads its exported option with dict.setdefault. The script sets that option, which affects only the second
row.

Expected: [2, 3], as in a serial loop, or a refusal.

Observed: A decorator's exported option that a call only defaults (options.setdefault, or 'if self.limit is None:
self.limit = 100') loses the script's value: [2, 4] for [2, 3], silently.

## Cause

closures.py find_changed_keys: setdefault gives ANY_KEY, so the whole dict is private; other form of the bug of
14959328, whose warning was removed from python.md.

## Fix

Open.

## Cost

Unknown.
