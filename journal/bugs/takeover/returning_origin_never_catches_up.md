# Returning origin never catches up

Class: crash or hang. Found by: a trial (core and histories).
Test: `tests/cases/bugs/takeover/returning_origin_never_catches_up.sh`.

## Symptom

After a takeover, the origin's agent restarts, and the master exits within about 0.1 s of its connection. The origin never starts
its replica, and takeover stays unavailable.

## Cause

`SendFilesNow` sent the files before the connection's first report, so the receiver dropped them. They counted as sent, and the
origin waited for the master's command.

## Fix

Files follow the first report on a connection.

## Cost

None.
