# Pool argument copies global generator

Class: wrong answer. Found by: a trial (clients).
Test: `tests/cases/bugs/python/pool_argument_copies_global_generator.sh`.

## Symptom

The items of Pool.map refer to the generator behind numpy.random, as every frozen distribution of scipy.stats does.

Expected: 4 different samples, as in a serial loop, or a refusal.

Observed: Plain use: a Pool argument that refers to numpy.random's global generator (any frozen scipy.stats
distribution, or numpy.random.normal) gives every call the same sample, silently. As a global variable it gets each
worker's own generator.

## Cause

python/metacomm/_pickling.py ArgumentPickler lacks the persistent_id for global generators that packing.py
FunctionPickler has.

## Fix

In an argument too, the generator behind `random` or `numpy.random` stands for the worker's own.

## Cost

A run that release 0.3.0 began keeps its pickles of arguments, by which its calls are matched.
