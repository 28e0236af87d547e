# Cut blocks large results after library load

Class: other. Found by: a trial (audit of recent fixes).
Test: `tests/cases/bugs/faults/cut_blocks_large_results_after_library_load.sh`.

## Symptom

Units load a library while their site is cut off, and return 2 MB. Each worker idles after two units.

## Cause

The results that it kept filled its buffer.

## Fix

That of `cut_loses_results_after_library_load`.

## Cost

None.
