# Clean on returned host empties stores of running job

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/clean_on_returned_host_empties_stores_of_running_job.sh`.

## Symptom

On a rebooted host, `clean` empties the stores of a job that a replica has taken over.

## Cause

It took the local state `interrupted` for a stop.

## Fix

`clean` asks every holder of the log. It is refused if one runs the job, or if one is silent and this directory has not seen the
job stop.

## Cost

One ssh connection to each replica's host.
