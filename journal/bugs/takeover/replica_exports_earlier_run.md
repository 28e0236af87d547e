# Replica exports earlier run

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/replica_exports_earlier_run.sh`.

## Symptom

The master's host dies, and a replica finishes the job. When the host is back, the user removes the output directory,
and runs the model with another argument at the same path. That run completes without a fault. The user then exports the
results on a replica's host, as after the first run.

Expected: the results of the second run, or a refusal.

Observed: status 0 without a warning, and the 100 results of the first run.

## Cause

~LogHolder in launcher/takeover/log_holder.cc unregisters a holder only if the origin is current, so the first run stays
registered for the path, and the second does not. RegisterHolderDirectory removes no other run's link, and
FindResultDirectory in result_log/reader/log_location.cc takes any run if the path does not exist there.

## Fix

A replica registers its directory when it starts, and removes the links of other runs for that path.

## Cost

None measured.
