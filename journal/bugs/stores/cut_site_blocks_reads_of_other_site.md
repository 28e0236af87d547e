# A cut-off site blocks the reads of another

Class: hang. Found by: an independent tester, before any release had it.
Test: `tests/cases/bugs/stores/cut_site_blocks_reads_of_other_site.sh`.

## Symptom

A site that took over a cut-off site's members got none of their stored inputs until the cut ended.

## Cause

The new read budget charged a chunk to one waiter, and sent it to all. The copy for the cut-off site kept the other site's budget.

## Fix

A read answers only the waiters of the queue that has paid for it.

## Cost

A chunk that two sites await at once is read twice.
