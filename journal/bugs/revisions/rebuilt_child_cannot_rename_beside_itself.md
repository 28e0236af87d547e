# Rebuilt child cannot rename beside itself

Class: other. Found by: a trial (staging and side effects).
Test: `tests/cases/bugs/revisions/rebuilt_child_cannot_rename_beside_itself.sh`.

## Symptom

A model that a Python unit starts finds its directory through /proc/self/exe. It writes peak_X.tmp there, and renames
that to peak_X.txt. After a rebuild, the open is redirected from the mirror to the real directory, but the rename is
not, and fails with ENOENT.

Expected: every result comes from the old build (docs/revisions.md).

Observed: all later units fail.

## Cause

HandleChildPathCall redirects calls with one path from the copy's directory to the original's, but not `rename` or
`link`.

## Fix

`PathRedirection` replaces any number of a call's paths. Both paths of `rename`, `link` and `symlink` are redirected.

## Cost

None.
