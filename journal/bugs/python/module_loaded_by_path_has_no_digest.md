# Module loaded by path has no digest

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/module_loaded_by_path_has_no_digest.sh`.

## Symptom

A script loads each scenario's settings.py with importlib.util.spec_from_file_location, and calls a Pool.

Expected: the values of a serial loop, or a refusal.

Observed: no error, but the second scenario is computed with the first one's settings.

## Cause

Cloudpickle sends a module that is not in sys.modules by value, but DigestPickler.persistent_id
(python/metacomm/_function/digests.py) and StatePickler see only its name or identity. Calls with equal digests use the
first call's pickle (SerializeChangedDefinition).

## Fix

A call whose pickle differs from an earlier one's with equal digests is executed with its own pickle; digests only match
the calls of earlier scripts. In a new output directory, the digest also has the variables of a module that is not in
`sys.modules`. `tests/python/test_python_differential.py` has other instances.

## Cost

Call file version 3 records which digest rules a directory has. Directories of earlier releases keep the old ones.
