# New search directory ends job

Class: false refusal. Found by: independent trial.
Test: `tests/cases/bugs/files/new_search_directory_ends_job.sh`.

## Symptom

The first `pip install --user` ends every running job of Python members, with "the new file .../site-packages". So does
the creation of a directory that `PYTHONPATH` or `LD_LIBRARY_PATH` names.

## Cause

Python and the dynamic loader test those directories, and the existence of a tested path is an input.

## Fix

The existence of `site-packages` and of the directories in the worker's search paths is no input. Code that units then
find there is still a new file. Exempting every path below a `lib`, as the comparison of sites does, would have missed a
marker of a project that lies below one.

## Cost

A search directory that only a wrapper or an RPATH names still needs `ignored_paths` if it appears during a run.
