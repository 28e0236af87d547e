# Clean build loses versioned library of child

Class: other. Found by: a trial (scripts).
Test: `tests/cases/bugs/revisions/clean_build_loses_versioned_library_of_child.sh`.

## Symptom

After `rm -r build`, the model that Python units start does not find `librouting.so.1`, which was a link. All remaining
units fail.

## Cause

Copies are stored by paths without links, and the link could no longer be resolved.

## Fix

`CodePin` records where each used path led. `ChildCode` uses that while the path is missing.

## Cost

One `readlink` for each missing path of code that a child tries.
