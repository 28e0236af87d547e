# Unseeded integer of long unit is refused

Class: other. Found by: work on the code (agreement).
Test: `tests/cases/bugs/python/unseeded_integer_of_long_unit_is_refused.sh`.

## Symptom

A Python function of 5 s or more returns a random whole number. `metacomm.map` raises `RefusedError` by chance.

## Cause

The script's own check repeated a long unit only once, since each repetition blocked the script. Its children also
shared the state of `numpy.random`, so all repetitions of a short unit drew the same number.

## Fix

Each child reseeds the global generators, as a worker does. Up to 32 repetitions run concurrently, two in each child, as
far as the processors and half of the available memory allow. There are at least four, as for a site.

No number of equal draws proves that a result is not random. With 32 repetitions, the worst distribution of two values
is refused with a probability of 1.1%, by calculation.

## Cost

Before a refusal for whole numbers or a varying field, the script's host runs up to 16 executions at once, for two unit
times.
