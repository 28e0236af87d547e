# Scratch copies of sites fill file system

Class: crash or hang. Found by: a trial (staging and side effects).
Test: `tests/cases/bugs/files/scratch_copies_of_sites_fill_file_system.sh`.

## Symptom

Three sites share a scratch file system of 700 MiB, and the shared input has 300 MiB. Each site finds that its copy
needs less than half of the free space, and all copy at once. Each member writes 120 MiB of temporary data.

Expected: exit status 0 with all results, as in 0.3.0, which makes no copy.

Observed: all 12 members fail.

## Cause

Each site and host compared its own copy with the free space before any had begun.

## Fix

A worker first creates its shared directory, and then requires space for a copy in each such directory.

## Cost

On a scratch file system that many hosts share, large inputs are symbolic links more often.
