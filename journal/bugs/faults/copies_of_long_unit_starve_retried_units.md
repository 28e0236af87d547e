# Copies of long unit starve retried units

Class: crash or hang. Found by: a trial (known bugs).
Test: `tests/cases/bugs/faults/copies_of_long_unit_starve_retried_units.sh`.

## Symptom

One member of a table takes much longer than the others, and a copy of it occupies the only other worker. The user then
retries a saved member.

Expected: the retried member, which takes 0.1 s, is saved again within 40 s.

Observed: it does not start while the long member runs.

## Cause

The dispatcher in ensemble/site/ never preempts a speculative copy for a queued unit.

## Fix

When queued units have waited for 10 s and two unit times without any assignment, the dispatcher stops the youngest
copies and queues them last.

## Cost

The stopped copy's work.

## A retry after the copy is overdue

The case failed in 19 of 24 runs with a stalling disk, which delayed the retry by some seconds. Once both executions were overdue, the
master forecast no free worker, and 80% of a share of one unit is none. So it never leased the unit, and the dispatcher saw no queue.
A site that holds a copied unit now gets one unit of its share in any case. The case waits 10 s before the retry.
