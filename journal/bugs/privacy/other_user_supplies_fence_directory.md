# Other user supplies fence directory

Class: security. Found by: a tester (members).
Test: `tests/cases/bugs/privacy/other_user_supplies_fence_directory.sh`.

## Symptom

Another user creates `.metacomm-run-ID` first. The job goes on without fences, and a stale execution truncates a saved
member's file.

## Cause

Nothing checked the owner.

## Fix

`FindFenceDirectory` skips a name that another user has, and takes the next writable ancestor. An existing directory of the
user comes first, so that the release of a name cannot separate two sites. `FenceDirectoryCache` trusts only a directory
whose owner it has checked.

## Cost

One `lstat` for each token, and for each append until the directory exists.
