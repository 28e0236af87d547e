# Foreign registry hides replica

Class: other. Found by: a trial (shared hosts).
Test: `tests/cases/bugs/privacy/foreign_registry_hides_replica.sh`.

## Symptom

On the replicas' hosts, another user owns /tmp/metacomm-holders-UID, where UID is the id of the job's user. The master's
host is then lost, and a replica takes over.

Expected: both find the job there, or `status` has warned, before the loss, that they will not.

Observed: before the loss, the status says "master takeover is available" without a warning. Afterwards `status` and
`export` fail there as if the run did not exist, while it goes on.

## Cause

GetRegistryDirectory in result_log/reader/log_location.cc has one predictable name in /tmp, and returns an empty path if
another user has it. RegisterHolderDirectory then does nothing, and logs nothing.

## Fix

If another user has the name in /tmp, the links are in ~/.metacomm-holders-HOST.

## Cost

None measured.
