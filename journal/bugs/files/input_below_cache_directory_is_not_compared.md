# Input below cache directory is not compared

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/input_below_cache_directory_is_not_compared.sh`.

## Symptom

The model reads a data set below ~/.cache, where download tools keep them. It is updated between a cancellation and the
resume.

Expected: every result has the first version's value, or the resume has a nonzero status.

Observed: status 0 without a warning, with the values of both versions in one revision.

## Cause

FileRules::IsExempt in ensemble/observer/file_rules.cc exempts the directory, also for a file that no unit writes, and
the resume repeats no saved unit.

## Fix

A file that is read there is reported as a listing, whose change makes a later launch check a saved unit. Treating it as
an input would refuse resumes for font and package caches. A change during a launch, or one that the checked unit does
not depend on, is still missed.

## Cost

One digest for each such file.
