# Send program blocks append during outage

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/send_program_blocks_append_during_outage.sh`.

## Symptom

A job runs at a local site and at an ssh site with send_program = true, which has received the program and has saved
results. That site goes down. The user repeats the `run` command with --append, or only to reattach. CONTROL=1 leaves
out send_program.

Expected: the live job takes the rows.

Observed: status 2, "no host answers". Its advice, to leave the site out, is refused for a running job too.

## Cause

cli/launch/run.cc calls DeployToSites before it looks for a live job, and DeployToSite now throws.

## Fix

A site that does not answer keeps the paths of the latest launch, if they have the checksum of the current program.

## Cost

None.
