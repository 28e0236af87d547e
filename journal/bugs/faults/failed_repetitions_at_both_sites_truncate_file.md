# Failed repetitions at both sites truncate file

Class: lost data. Found by: a reproduction of a known bug.
Test: `tests/cases/bugs/faults/failed_repetitions_at_both_sites_truncate_file.sh`.

## Symptom

Each member replaces its file in a shared directory. The second site has another variable, so one member is repeated for
its check. The repetitions of both sites fail after they have written the file's header, as in a short outage of a
licence server.

## Cause

After failures at both sites the unit had a last run only if its file was empty or removed.

## Fix

It has one if a failed execution has overwritten any file.

## Cost

A unit that overwrites a log and then refuses to replace its output fails in that last run.
