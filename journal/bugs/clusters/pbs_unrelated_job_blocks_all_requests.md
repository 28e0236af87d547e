# Pbs unrelated job blocks all requests

Class: hang. Found by: comparison with the sources and manuals of the batch systems.
Test: `tests/cases/bugs/clusters/pbs_unrelated_job_blocks_all_requests.sh`.

## Symptom

Another job of the user, at a server that cannot be reached, blocks every submission.

## Cause

Any failure of `qstat` made the list fail.

## Fix

Only the answers about the agent's own jobs decide that, and `qselect` leaves out rerunnable jobs.

## Cost

None.
