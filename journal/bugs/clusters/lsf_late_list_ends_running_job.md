# Lsf late list ends running job

Class: hang. Found by: comparison with the sources and manuals of the batch systems.
Test: `tests/cases/bugs/clusters/lsf_late_list_ends_running_job.sh`.

## Symptom

With a list that lags by 30 s, each job is ended after 10 s, while its members run.

## Cause

A job that no list had shown within 10 s counted as ended.

## Fix

A job that a list lacks stays while its pilot is heard. LSF's list may lag by 310 s, unless the job has delivered output.

## Cost

An LSF job that vanishes without output before its first listing is replaced after 310 s.
