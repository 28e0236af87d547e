# Memory of several nodes disables site check

Class: wrong answer. Found by: a trial (members).
Test: `tests/cases/bugs/resources/memory_of_several_nodes_disables_site_check.sh`.

## Symptom

Each member runs on two nodes because it needs more memory than one has. Site b has a build that doubles its results.
Its check runs both ranks on one host, where they are killed for lack of memory. The site counts as not checked, and its
wrong results are saved with status 0.

## Cause

A check runs all nodes of a member on one host, and an unchecked site had status 0.

## Fix

Results that a round leaves unchecked end the run with status 2. The check still has only one host.

## Cost

If a member's nodes do not fit one host together, a correct site with another build needs `result_tolerance = inf`.
