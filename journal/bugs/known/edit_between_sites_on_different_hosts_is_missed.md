# Edit between sites on different hosts is missed

Class: wrong answer. Found by: developer, master.
Test: `tests/cases/bugs/known/edit_between_sites_on_different_hosts_is_missed.sh`.

## Symptom

Two sites on different hosts share a file system. Early members at the master's site read data/rare.txt. The user then
edits the file, and later members at the other site read it. METACOMM_SITE only makes that placement certain.

Expected: status 2, or no result from the edited file.

Observed: status 0, with results from both versions.

## Cause

InputFileMonitor::FindSharedEntry compares two sites' versions of a path only if they have a host in common, or equal
stamps for another file of its directory.

## Fix

Open: without either sign, an edit cannot be told from two sites that each have their own file at that path.

To avoid it: give all sites one copy of the data with `--shared-input`.

## Cost

Unknown.
