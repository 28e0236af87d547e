# Conflict between site directories is missed

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/conflict_between_site_directories_is_missed.sh`.

## Symptom

Two sites with one worker each see one project directory, as on a shared file system. Members write their parameter to
one path there, and the model reads it back.

Expected: every result is that of its own row, or the job has a nonzero status.

Observed: status 0, and members save the value of a member at the other site.

## Cause

The writer marks of ensemble/observer/host_files.cc are in each site's own directory, and FileRules::RecordReadBack
trusts the mark without comparing the file's stamp with that of the attempt's write.

## Fix

For a path that several units write, the tracer digests the file once the attempt has closed it, at the writer's next
fork or exit. Other contents at the read-back are a conflict, without any mark. The first unit of a site directory is
not covered.

## Cost

One digest for each such write.
