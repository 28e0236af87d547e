# Pool refuses site for unused outdated file

Class: false refusal. Found by: work on the code.
Test: `tests/cases/bugs/python/pool_refuses_site_for_unused_outdated_file.sh`.

## Symptom

No release has it. The case guards the fix of [the memoized file](pool_with_memoized_file_accepts_outdated_site.md).

## Cause

A worker that reported all files of its process in each call would be refused for one that no unit uses any longer.

## Fix

The workers are replaced, and only what the new ones read is compared.

## Cost

None.
