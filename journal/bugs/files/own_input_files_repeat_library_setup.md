# Own input files repeat library setup

Class: wrong answer. Found by: a trial (everyday use).
Test: `tests/cases/bugs/files/own_input_files_repeat_library_setup.sh`.

## Symptom

Each row reads a file of its own, and no file changes. After 257 rows, the worker initializes a compiled library a second
time, and 342 of 600 rows are wrong.

## Cause

`RetainedInputs::ForgetChangedFiles` took more than 256 files for a change, and dropped the worker's caches and modules.

## Fix

Only a real change drops them, and only in a Pool. A worker checks its files once for each new call, which a Pool's
input now shows.

## Cost

python/many_input_files_slow_pool.
