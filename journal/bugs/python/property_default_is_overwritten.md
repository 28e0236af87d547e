# Property default is overwritten

Class: wrong answer. Found by: a trial (bindings).
Test: `test_default_of_a_property_survives_the_assignment_of_its_alias` in `tests/python/test_python_state.py`.

## Symptom

The script assigns another dict to a module's variable. On a worker, a property whose default argument is the earlier
dict sees the new items.

## Cause

A worker also copies the value into the imported dict, and the defaults of properties did not travel.

## Fix

They travel like those of other functions.

## Cost

None.
