# Own input files repeat library setup

Class: wrong answer. Found by: tester, everyday use.
Test: `tests/cases/bugs/usage/own_input_files_repeat_library_setup.sh`.

## Symptom

Each row reads a file of its own, and no file changes. After 257 rows, the worker initializes a compiled library a second
time, and 342 of 600 rows are wrong.

## Cause

`RetainedInputs::ForgetChangedFiles` took more than 256 files for a change, and dropped the worker's caches and modules.

## Fix

Only a real change drops them, and only in a Pool. To bound the cost, a worker checks its first and its latest files for
each new call, which a Pool's input now shows, and all of them within 5% of its time.

## Cost

A Pool worker that has read over 4,096 files, or 512 if it is busy, may notice the edit of another one late, by up to 20
times the duration of a full check.
