# Script check lacks resource variables

Class: false refusal. Found by: a trial (clients).
Test: `tests/cases/bugs/resources/script_check_lacks_resource_variables.sh`.

## Symptom

A function of metacomm.map(cores=2) splits its Monte Carlo samples into one seeded stream for each of its METACOMM_CORES
cores, with 1 as the default for a trial call. All workers have the value 2, and agree. The script raises RefusedError
("the script's own process does not reproduce the saved unit 0"), on every run, and its remedy recompute=True does not
help. A Pool, OMP_NUM_THREADS and METACOMM_MEMORY have the same fault.

## Cause

The script's copy did not get the variables and thread counts of the row.

## Fix

It gets those of a worker. Rows that had other `cores` are left to the master's check.

## Cost

None.
