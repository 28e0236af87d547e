# Upgraded pool copies global generator

Class: wrong answer. Found by: developer, clients.
Test: `tests/cases/bugs/calls/upgraded_pool_copies_global_generator.sh`.

## Symptom

A Pool that release 0.3.0 began is resumed. The items of a further call refer to the generator behind numpy.random, as
the frozen distributions of scipy.stats do.

Expected: 4 different samples, or a refusal.

## Cause

Such a run matches its calls by the pickles of release 0.3.0, which have a copy of the generator for each item.

## Fix

Open: the fix for new runs (bindings/pool_argument_copies_global_generator) changes those pickles. That would refuse the
resume of correct runs, such as one that only evaluates the density of its distributions. A format for each call was not
tried.

To avoid it: use a new output directory, or pass a seed in each item.

## Cost

None.
