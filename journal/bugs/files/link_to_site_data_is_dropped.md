# Link to site data is dropped

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/files/link_to_site_data_is_dropped.sh`.

## Symptom

The shared input has a symbolic link to an absolute path that exists at the ssh site, but not on the master's host. The
model starts from that file if it exists.

Expected: the values of a `cp -a` copy at the site, or a refusal.

Observed: A shared input's link to an absolute path that exists only at the site is dropped without a warning: status 0,
and 4 of 4 members start without their optional initial state.

## Cause

named_files.cc DescribeLink returns nullopt for an absolute external link, and SelectTree skips whatever is no file or
directory here (also a link to /dev/null).

## Fix

Such a link is staged as it is, on the hosts that have its destination.

## Cost

None.
