# Concurrent sqlite readers hide edit

Class: wrong answer. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/files/concurrent_sqlite_readers_hide_edit.sh`.

## Symptom

Members on four workers only read their parameter from an SQLite database in WAL mode, such as a GeoPackage. After the
run, the user updates the parameter, and appends rows. CONTROL=1 has one worker.

Expected: status 2.

Observed: status 0 without a warning, with both values in one revision. Cause (from the code): a reader that finds the
index being rebuilt by another takes WAL_WRITE_LOCK after its header is filled. IsDatabaseWriteLock in tracer.cc takes
it for a writer, and the database is an output from then on. One such overlap is enough, so the members connect 3,000
times.

## Cause

Unknown.

## Fix

A process counts as the writer only if it holds a WAL_READ_LOCK when it takes WAL_WRITE_LOCK, as a transaction does and
a rebuild of the index does not.

## Cost

None known; not measured.
