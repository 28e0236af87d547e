# Pbs refuses non ascii output directory

Class: crash. Found by: comparison with the sources and manuals of the batch systems.
Test: `tests/cases/bugs/clusters/pbs_refuses_non_ascii_output_directory.sh`.

## Symptom

An accent in the output directory's path makes `qsub` refuse every job.

## Cause

`-o` takes only printable ASCII.

## Fix

For such a path, the script redirects its own output. So it does under Grid Engine for a comma or a dollar sign.

## Cost

PBS's own messages about such a job are not logged.
