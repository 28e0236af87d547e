# Hasattr after call loses variable

Class: wrong answer. Found by: a trial (clients).
Test: `tests/cases/bugs/python/hasattr_after_call_loses_variable.sh`.

## Symptom

A function tests an optional setting with hasattr(importlib.import_module("model"), "has_snow"). The script sets it,
which affects only the second row.

Expected: [1, 20], as in a serial loop, or a refusal.

Observed: hasattr(importlib.import_module('model'), 'has_snow'): the script's variable is not sent, [1, 2] for [1, 20].
Correct in an earlier build, wrong in 0.3.0 (minor).

## Cause

dfdc4ba9: packing.py find_attribute_arguments stops at the first CALL, that of the inner call.

## Fix

The stack depth identifies the call that belongs to `hasattr`. A conditional argument counts as computed.

## Cost

None.
