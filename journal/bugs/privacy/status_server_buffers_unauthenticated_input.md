# Status server buffers unauthenticated input

Class: security. Found by: a trial (shared hosts).
Test: `tests/cases/bugs/privacy/status_server_buffers_unauthenticated_input.sh`.

## Symptom

Another user of the login node, who has no token, sends 400 MiB without a line break to the port of `status --serve`.

Expected: the server closes the connection, or discards the bytes. Its memory does not grow with them.

Observed: the server's resident memory grows by all that is sent, without a limit. It is charged to the job's owner, on
the master's host.

## Cause

ServeStatus in status_server/status_server_main.cc leaves reading to cpp-httplib, which buffers a whole line before it
checks its length, and before the token is checked.

## Fix

`BoundedServer` replaces the library's accept loop. One event loop reads each request's header, of at most 64 KiB, and
only a complete one gets a thread. At most 256 incomplete connections are kept; a further one evicts the oldest.

## Cost

Each request needs a connection of its own.
