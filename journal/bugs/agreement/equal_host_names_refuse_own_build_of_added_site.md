# Equal host names refuse own build of added site

Class: other. Found by: a trial (core and histories).
Test: `tests/cases/bugs/agreement/equal_host_names_refuse_own_build_of_added_site.sh`.

## Symptom

Two clusters share no file system, but have equal node names and home paths, as node001 and /home/USER often are. Each
has its own, correct build of the model. The user builds the second one after the job has begun, and resumes with that
site.

Expected: the second site is checked and agrees, and the status is 0.

Observed: Two sites with separate file systems but one host name and path in common (node001, /home/USER): the second
site's own, correct build, made after the job began, ends the whole run with status 2 as a 'modified' program.

## Cause

5f76a8b5: InputFileMonitor::FindSharedEntry takes an equal host name for a shared file.

## Fix

An equal host name counts as a sign of a shared file only for data files. A program or library is shared only if the
sites have reported equal stamps in its directory.

## Cost

An edit of a program is missed if only one site of a host has run it before, only another one runs it afterwards, and
they have read no other file of its directory.
