# Rewrite at first site hangs resume

Class: crash or hang. Found by: a trial (replicas).
Test: `tests/cases/bugs/faults/rewrite_at_first_site_hangs_resume.sh`.

## Symptom

A member converges at one site and loops at another. The user cancels its second execution there, and no resume ends.

## Cause

The fix of ../faults/cancelled_second_execution_truncates_file.md leased the member to the first site.

## Fix

A [fence](../../fences.md) lets the second execution write only after the master has logged that it rejects the first result.

In release 0.4.0: The log names the site that has saved the member, which gets the lease. Another site gets it if that one has no usable worker
after 10 s. A member that loops there needs `unit_timeout`, as any other does.

## Cost

The resume may wait 10 s for that site.
