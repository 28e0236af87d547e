# Upgraded pool copies global generator

Class: wrong answer. Found by: work on the code (clients).
Test: `tests/cases/bugs/python/upgraded_pool_copies_global_generator.sh`.

## Symptom

A Pool that release 0.3.0 began is resumed. The items of a further call refer to the generator behind numpy.random, as
the frozen distributions of scipy.stats do.

Expected: 4 different samples, or a refusal.

## Cause

Such a run matches its calls by the pickles of release 0.3.0, which have a copy of the generator for each item.

## Fix

The pickles stay as they are. The call's function lists the memo index of each copy, outside its digests, and the worker
replaces that copy with its own generator (`generator_copies.py`).

## Cost

A call that release 0.3.0 has logged keeps its logged function, and so its copies.
