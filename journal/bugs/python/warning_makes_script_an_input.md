# Warning makes script an input

Class: false refusal. Found by: independent trial of the workers' versions.
Test: `tests/cases/bugs/python/warning_makes_script_an_input.sh`.

## Symptom

After a unit has printed a warning, a comment added to the script ends a Pool as soon as a worker is replaced.

## Cause

Python reads the warning's source line from the file, so the observer logs the whole script as code that the units use.

## Fix

On a worker, `linecache` reads Python files through `/proc/self/root`, which the observer ignores. The function's own digests
cover the code that it uses.

## Cost

A unit that computes from `inspect.getsource` of other code is not protected against edits of that.
