# Decorator state of trial call skips worker setup

Class: wrong answer. Found by: a trial (rebuilds and Python fixes).
Test: `tests/cases/bugs/python/decorator_state_of_trial_call_skips_worker_setup.sh`.

## Symptom

The script resets a decorator's set-up flag with an enumerator, and makes a trial call. Workers skip the set-up.

## Cause

bed895e0 took any value for the script's if that has an assignment other than a literal.

## Fix

A value that a call may have stored travels only if it equals a literal that the script assigns.

## Cost

A computed setting with a computed default stays in its process, as in release 0.3.0
(python/decorator_computed_default_hides_loaded_setting).
