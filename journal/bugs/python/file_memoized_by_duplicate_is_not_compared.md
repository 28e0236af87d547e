# File memoized by duplicate is not compared

Class: wrong answer. Found by: CI, where `pool_with_memoized_file_accepts_outdated_site` failed once.
Test: `tests/cases/bugs/python/file_memoized_by_duplicate_is_not_compared.sh`.

## Symptom

A worker memoizes a file in a unit that another worker finishes first. The script then rewrites the file, and the worker's site keeps its
outdated copy. 9 to 13 results came from that copy.

## Cause

The master ignores the files of a duplicate or discarded batch, since its worker reports them when it reads them again. A function that
has memoized a file never does. So the log lacked the file, and neither the script nor the master compared it.

CI's run has no log, so this cause of its failure is inferred: the symptom is the same, and 24 loaded runs of that case passed.

## Fix

A worker that runs units in its own process repeats their data files in later batches, until one that has them is saved
(`InputReporter::RepeatUnsavedFiles`). Comparing the files of duplicates would instead refuse a late one after an allowed edit.

## Cost

Up to 64 further paths in a batch. If more are unsaved, a result may be saved before the batch that has its memoized file.
