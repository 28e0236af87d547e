# Pbs failed query ends running job

Class: other. Found by: comparison with the sources and manuals of the batch systems.
Test: `tests/cases/bugs/clusters/pbs_failed_query_ends_running_job.sh`.

## Symptom

One failed connection of `qstat`, beside a job that has just finished, ends a running allocation.

## Cause

The status of `qstat` is that of its last failure, and 35 counted as success.

## Fix

A list is complete only if each of the agent's jobs has a record, or is called unknown or finished. A job that a list lacks stays while its pilot is heard.

## Cost

None.
