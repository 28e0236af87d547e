# Full output disk hides takeover

Class: wrong answer. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/full_output_disk_hides_takeover.sh`.

## Symptom

Another program keeps the disk of the output directory full. A replica takes over and finishes the job. The space is
then freed.

Expected: once there is space, `run` ends: with status 0 and every result in the output directory, or with status 3.

Observed: it has status 0 and the state is `complete`, but the output directory has 33 of 150 results. In other runs it
never ends, and `status` there says "stalled (the master on host 127.0.0.1 ended ... ago, and its successor has not
reported yet)".

## Cause

The agent tells its supervisor of a takeover and of the outcome only through run/holder_state. FileMirror::StoreFile
drops a failed write of that file ("the next version replaces it"), and LogHolder::UpdateState has already recorded it
as written. The origin's supervisor so stays active, takes the agents from the new master's supervisor, and either never
learns the outcome, or reads it from the master's agent without the check of its log.

## Fix

The holder's state and the mirrored status files are overwritten in place on a full disk, and every failed write is
repeated.

## Cost

None measured.
