# Memoized file escapes resume check

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/memoized_file_escapes_resume_check.sh`.

## Symptom

A module reads a data file through a memoizing decorator of its own. The script calls that reader to build the table.
The user corrects a value in the file, and repeats the script. CONTROL=1 builds the table without the reader.

Expected: a refusal, or the results of the corrected file.

Observed: exit status 0, and the results of the old file.

## Cause

FunctionPacker.pack (_function/packing.py) sends the decorator's cache, so no worker reads the file and the observer
does not log it. But it leaves closure variables out of the digests. The script repeats only unit 0.

## Fix

A decorator's caches, flags and counters no longer travel. Each worker has its own, as in release 0.3.0.

## Cost

A setting in a closure travels only if it is a scalar that the function itself never assigns. The script's check must
find any other.
