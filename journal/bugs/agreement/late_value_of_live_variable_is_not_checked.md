# Late value of live variable is not checked

Class: wrong answer. Found by: a reproduction of a known bug.
Test: `tests/cases/bugs/agreement/late_value_of_live_variable_is_not_checked.sh`.

## Symptom

Each of 66 added workers has its own value of a live variable, which selects a disk. A later worker's value selects
other rain, which doubles its results. It is not checked, and they are saved with status 0.

## Cause

After 64 contexts of a site, one that was new only in such a variable was not recorded.

## Fix

The limit is removed.

## Cost

A variable that differs for every worker costs one execution and two records for each.
