# Takeover drops pool timeout

Class: other. Found by: the tests' mock ssh, once it passed on no variables.
Test: `test_idle_pool_is_complete_only_if_its_script_is_alive` in `tests/python/test_python_takeover.py`.

## Symptom

After a takeover, a Pool releases its hosts after ten minutes, whatever `METACOMM_POOL_IDLE_SECONDS` is.

## Cause

StoreMasterVariables kept only the variables that are compared between sites.

## Fix

It keeps this one too.

## Cost

None.
