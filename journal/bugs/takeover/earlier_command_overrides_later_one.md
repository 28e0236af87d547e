# Earlier command overrides later one

Class: wrong answer. Found by: a trial (result log and takeover).
Test: `tests/cases/bugs/takeover/earlier_command_overrides_later_one.sh`.

## Symptom

The origin reboots, and its network is still down; a replica has taken over. The user runs `limit 50` on the origin,
which has status 0 and warns that the change is only queued. The user then changes that to `limit 800` on the master's
host, with status 0. The origin's network returns.

Expected: the job ends with 800 units, as the latest command says.

Observed: the earlier command is applied after the later one, and the job is `complete` with 50 units. A command that is
interrupted while it waits on a holder that is cut off stays in the queue in the same way.

## Cause

LogReplicator::AppendCommands orders only the commands that it has at one time, and SteeringState::Apply applies a
pause, exclusion or limit whatever its id.

## Fix

A command on an origin without a master goes to the running master through the replicas. It stays queued only if the job
is known to be stopped. Otherwise, and after a signal, it is removed, with status 1.

## Cost

A job that was killed cannot be steered while both replicas' hosts are silent.
