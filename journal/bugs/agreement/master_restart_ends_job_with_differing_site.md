# Master restart ends job with differing site

Class: other. Found by: a trial (client histories).
Test: `tests/cases/bugs/agreement/master_restart_ends_job_with_differing_site.sh`.

## Symptom

A site has saved results and failed its check, and the other one computes on. The master is killed, and the job ends at once with
status 2 and 51 of 80 units.

## Cause

Every master refused disputed results at its start.

## Fix

A later master of a launch goes on if only sites that have failed in that launch are disputed. The end still has status 2.

## Cost

None.
