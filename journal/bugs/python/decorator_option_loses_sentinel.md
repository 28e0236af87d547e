# Decorator option loses sentinel

Class: other. Found by: a trial (clients).
Test: `tests/cases/bugs/python/decorator_option_loses_sentinel.sh`.

## Symptom

A decorator marks an unset option with a sentinel object of its closure. The script changes nothing.

Expected: [2, 4], as in a serial loop.

Observed: Plain use, nothing set: a decorator's options dict holds a closure sentinel (unset = object()); the dict is
replaced by a copy, 'is unset' is False, and every unit fails (or takes the other branch).

## Cause

14959328: definitions.py list_decorator_settings sends the container but not the sentinel's cell; unpack_function
applies keep_sentinels only to defaults.

## Fix

The decorator part of 14959328 is undone: each process has its own containers and attributes of a decorator.

## Cost

python/closure_container_setting_does_not_travel needed another fix.
