# Reissue removed host files end job

Class: crash or hang. Found by: a trial (known bugs).
Test: `tests/cases/bugs/mpi/reissue_removed_host_files_end_job.sh`.

## Symptom

Under [mpi_reissue], a worker is killed, and its host's site directory is removed while its next process starts, as by a
purge of a scratch file system.

Expected: status 0 and the right sum.

Observed: status 1: "fatal error in MPI_Init: open .../job/job.json: No such file or directory".

## Cause

MPI_Init reads the job's files from the site directory, and its failure counts as the program's own exit, which ends the
job (mpi/reissue/, launcher/agent/).

## Fix

A rank that cannot read the job's files in MPI_Init exits with status 1 without aborting the job, so it is restarted or
moved.

## Cost

None measured.
