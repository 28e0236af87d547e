# Edit between sites on different hosts is missed

Class: wrong answer. Found by: work on the code (master).
Test: `tests/cases/bugs/files/edit_between_sites_on_different_hosts_is_missed.sh`.

## Symptom

Two sites on different hosts share a file system. Early members at the master's site read data/rare.txt. The user then
edits the file, and later members at the other site read it. METACOMM_SITE only makes that placement certain.

Expected: status 2, or no result from the edited file.

Observed: status 0, with results from both versions.

## Cause

InputFileMonitor::FindSharedEntry compares two sites' versions of a path only if they have a host in common, or equal
stamps for another file of its directory.

## Fix

A batch that has read another version of a file than the reference's site makes its context pending again, and a checked
worker repeats its first unit. So the edit need not be told from a site's own file. A Python Pool, whose files may
change between rounds, has no such check.

## Cost

One execution for each such file, up to 8.
