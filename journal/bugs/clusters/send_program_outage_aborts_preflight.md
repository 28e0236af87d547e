# Send program outage aborts preflight

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/clusters/send_program_outage_aborts_preflight.sh`.

## Symptom

The user runs `metacomm preflight` for two sites. One has send_program = true, and its host is down. CONTROL=1 leaves
out send_program.

Expected: status 1, and a report on both sites.

Observed: status 2, which means invalid usage, and no site is tried.

## Cause

AddJobOptions (cli/launch/run.cc) calls DeployToSites for preflight too, and DeployToSite now throws.

## Fix

`preflight` keeps no result, so it leaves a site that does not answer to its trial.

## Cost

None.
