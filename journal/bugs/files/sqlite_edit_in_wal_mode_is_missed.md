# Sqlite edit in wal mode is missed

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/sqlite_edit_in_wal_mode_is_missed.sh`.

## Symptom

Workers keep a connection to an SQLite database in WAL mode. The user updates a row during the run.

Expected: every result has the first value of the row, or a refusal.

Observed: no error or warning, with both values in one revision.

## Cause

Suspected: the edit is in DATABASE-wal, which the workers have opened for writing, so that FileRules takes it for an
output. ensemble/worker/retained_inputs.cc watches only the unchanged main file.

## Fix

A non-empty `-wal` file is part of its database's stamp and digest. A unit that takes SQLite's write lock marks the
database as written by the job.

## Cost

One more `stat` for files whose size is a multiple of 512.
