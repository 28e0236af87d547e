# Many memory sizes starve small members

Class: other. Found by: a trial (time bounds and limits).
Test: `tests/cases/bugs/resources/many_memory_sizes_starve_small_members.sh`.

## Symptom

Beside 1,500 large members of distinct sizes, no small one started, although a site was idle.

## Cause

A plan considered only the first 1,024 classes and one for each worker, and the largest come first.

## Fix

It also considers the classes that fit where those leave resources free. `ResourceTest.SmallUnitsFillWhatManyLargerClassesLeave` simulates it.

## Cost

A plan visits all classes while a site has idle workers that none fits.
