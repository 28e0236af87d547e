# Future loses large exception

Class: other. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/future_loses_large_exception.sh`.

## Symptom

A submitted function runs a model with subprocess.run(check=True, capture_output=True). The model prints 4 kB and fails.
The script catches subprocess.CalledProcessError, as with a ProcessPoolExecutor.

Expected: CalledProcessError with the model's exit status.

Observed: UnitsFailedError, which ends the script. An exception that takes one argument keeps its type instead, but
silently loses its attributes.

## Cause

format_exception_line in python/metacomm/_pickling.py drops a pickle of over 2,250 bytes, and falls back to
type(error)(str(error)), which fails for other constructors.

## Fix

An exception's pickle may have 7,500 bytes. A larger one, or one whose constructor does not take its `args`, is rebuilt
without `__init__`, with the ends of its long attributes.

## Cost

The traceback may be cut to 5,000 bytes.
