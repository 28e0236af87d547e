# Healed cut truncates file of saved unit

Class: lost data. Found by: tester, site checks and histories.
Test: `tests/cases/bugs/checks/healed_cut_truncates_file_of_saved_unit.sh`.

## Symptom

Each member writes its file to a directory that all sites share. A site is cut off, and finishes a member meanwhile. The
link returns after another site has started that member again. The first result is saved, and the second execution is
killed.

Expected: every saved member has a complete file.

Observed: A cut-off site finishes a member with side effects; another site starts it again; the link returns, the first
result is saved and the second execution is killed: the saved member's file on the shared file system is empty, status
0. Also seen in a random history.

## Cause

Not traced in the code: units of a disconnected site are copied despite side effects (internals/scheduling.md), and the
earlier result is still accepted.

## Fix

Open: the units of a site that seems lost must run again, and `SiteDispatcher::CheckWorker` and the end of the job both
stop an execution whose unit is saved. Both would have to wait for one with side effects. No fix has been tried.

To avoid it: write the file under a temporary name and rename it, or use `--output-file`.

## Cost

Unknown.
