# Correct site of large member is not checked

Class: false refusal. Found by: work on the code.
Test: `tests/cases/bugs/resources/correct_site_of_large_member_is_not_checked.sh`.

## Symptom

Each member needs the memory of two nodes, and the second site has its own, correct build. The run ends with status 2, because that
site was not checked.

## Cause

A check's task goes to one worker, past the dispatcher that reserves nodes. All ranks run on that worker's host.

## Fix

Open. The dispatcher would have to place the task like a unit. `result_tolerance = inf` accepts the results.

## Cost

None.
