# Batch thread count is given to every worker

Class: lost time.
Test: `tests/cases/bugs/clusters/batch_thread_count_is_given_to_every_worker.sh`.

## Symptom

In an HTCondor job of 4 processors, each of 4 workers gets 4 threads.

## Cause

HTCondor and PBS set `OMP_NUM_THREADS` to the processors of the job, and it was taken for the setting of the user.

## Fix

A count that equals the batch system's own record, `Cpus` of the machine's attributes or `NCPUS`, is replaced by
`cores_per_worker`. The test has the variables of a real HTCondor job; PBS is untested.

## Cost

A user who wants that very count for each worker must set `cores_per_worker`.
