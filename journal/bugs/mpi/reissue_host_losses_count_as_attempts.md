# Reissue host losses count as attempts

Class: crash or hang. Found by: a trial (known bugs).
Test: `tests/cases/bugs/mpi/reissue_host_losses_count_as_attempts.sh`.

## Symptom

Under [mpi_reissue], the host that runs one valid task of 6 s reboots three times.

Expected: status 0 and the right answer.

Observed: the job is aborted: "rank 1 has died 3 times (max_attempts)".

## Cause

HandleDeath in mpi/reissue/master_endpoint.cc counts every death toward max_attempts.

## Fix

A worker's hello names its agent. A restart by another agent counts as the loss of a host, whose limit is ten times
`max_attempts`. The histories now use the default `max_attempts`.

## Cost

None measured.
