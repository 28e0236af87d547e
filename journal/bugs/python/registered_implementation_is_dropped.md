# Registered implementation is dropped

Class: wrong answer. Found by: independent trial of the comparison with a fresh import.
Test: `tests/cases/bugs/python/registered_implementation_is_dropped.sh`.

## Symptom

The script registers an implementation with a module's `functools.singledispatch` function. The workers use the default one, with status 0.

## Cause

The wrapper belongs to the standard library, so it had no slots.

## Fix

Its registry is a slot, which `send` can name. Sending it by default would change the digests of stored runs.

## Cost

One new interpreter for a function that uses such a wrapper.
