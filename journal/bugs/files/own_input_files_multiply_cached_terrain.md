# Own input files multiply cached terrain

Class: crash or hang. Found by: a trial (everyday use).
Test: `tests/cases/bugs/files/own_input_files_multiply_cached_terrain.sh`.

## Symptom

Each row reads 365 files of its own. The worker loads a cached terrain again after every second row, and grows from 61 to
233 MiB in 20 rows.

## Cause

That of files/own_input_files_repeat_library_setup. The unloaded modules stay in reference cycles.

## Fix

That of files/own_input_files_repeat_library_setup.

## Cost

None.
