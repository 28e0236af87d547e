# Pool keeps cache of file from earlier stage

Class: wrong answer. Found by: a trial (everyday use).
Test: `tests/cases/bugs/python/pool_keeps_cache_of_file_from_earlier_stage.sh`.

## Symptom

One call of a Pool rewrites a file, and later calls read it through `functools.cache`. Workers keep the old contents.

## Cause

`RetainedInputs` watched only files that the job had not written, and forgot one that its own worker wrote.

## Fix

The observer also reports the reads of files that another function's unit has written, and a Pool's worker watches those
too. A worker's own write counts as a change, unless that unit has read the file. Watching every file that units write was
tried first: a file with the best result so far then repeated a worker's set-up 9 times in 18 units.

## Cost

A worker imports the user's modules again after each rewrite of such a file. A file that one function both rewrites and
caches is still not watched, like a global variable that it changes.
