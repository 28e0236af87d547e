# Pbs job on other server is ended

Class: hang. Found by: comparison with the sources and manuals of the batch systems.
Test: `tests/cases/bugs/clusters/pbs_job_on_other_server_is_ended.sh`.

## Symptom

With `-q queue@server`, each job is ended after 10 s, and a pending one is not deleted.

## Cause

`qselect` asks only the default server.

## Fix

`qstat` also gets the ids that `qsub` has printed. A job that no list has shown is cancelled by its id. A job that a list lacks stays while its pilot is heard.

## Cost

None.
