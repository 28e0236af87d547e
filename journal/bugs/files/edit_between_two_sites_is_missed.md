# Edit between two sites is missed

Class: wrong answer. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/edit_between_two_sites_is_missed.sh`.

## Symptom

Two sites share a file system. Early members at the first site read rare.txt. The user then edits the file, and late
members at the second site read it. METACOMM_SITE only makes that placement certain.

Expected: status 2, or no result from the edited file.

Observed: status 0 without a warning, with results from both versions.

## Cause

InputFileMonitor::AddRecord compares a digest only with that site's entry, although both sites have the same host and
path. The new path causes a context check, whose unit does not read the file.

## Fix

A file that has changed since the job began is also compared with the entries of the sites that share it: those with a
host in common, or with equal stamps for another file of its directory. Without either sign, the two versions count as
each site's own copy.

## Cost

None measured.
