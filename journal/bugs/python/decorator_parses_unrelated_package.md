# Decorator parses unrelated package

Class: other. Found by: a trial (rebuilds and Python fixes).
Test: `tests/cases/bugs/python/decorator_parses_unrelated_package.sh`.

## Symptom

With a decorator that has an attribute, a large package of the user's that the script imports delays each start by seconds.

## Cause

bed895e0 searched all of the script's modules for assignments.

## Fix

That part is undone.

## Cost

A decorator's setting that only such a module assigns stays in the script, as in release 0.3.0
(python/decorator_computed_default_hides_loaded_setting).
