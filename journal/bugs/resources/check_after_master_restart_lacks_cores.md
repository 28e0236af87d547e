# Check after master restart lacks cores

Class: false refusal. Found by: a reproduction of a known bug.
Test: `tests/cases/bugs/resources/check_after_master_restart_lacks_cores.sh`.

## Symptom

A study's members ask for two cores, and their result depends on their thread count. The master is killed, and the
second site, which has another variable, starts after that. Its check repeats a saved member without its cores, so a
correct site is refused.

## Cause

A new master knew the classes of open units only.

## Fix

Each reference of a study declares its resource class, also at a new master.

## Cost

None.
