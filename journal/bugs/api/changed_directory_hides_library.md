# Changed directory hides library

Class: wrong answer. Found by: a trial (core).
Test: `tests/cases/bugs/api/changed_directory_hides_library.sh`.

## Symptom

A program finds its model library through LD_LIBRARY_PATH=lib, and begins by changing into its case directory. The job
is cancelled, the library is rebuilt with another scale, and the same command is repeated. There is no fault.

Expected: status 2, and no result of the new library.

Observed: status 0 and no message; one revision has results of both libraries.

## Cause

ProcessCode::AddLibraries (ensemble/identity/process_code.cc) resolves the loader's relative name against the current
directory of mc_run_ensemble, finds no file there, and omits the library from the fingerprint and the pinned copies. The
observer starts after the loader. /proc/self/maps has the real path.

## Fix

A library with a relative name is resolved through /proc/self/maps, not against the current working directory.

## Cost

None measured.
