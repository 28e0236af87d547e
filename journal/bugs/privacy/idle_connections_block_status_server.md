# Idle connections block status server

Class: security. Found by: a trial (shared hosts).
Test: `tests/cases/bugs/privacy/idle_connections_block_status_server.sh`.

## Symptom

Another user of the login node, who has no token, holds 64 idle connections to the port of `status --serve`.

Expected: /metrics answers the owner's request within 10 s, the default timeout of a Prometheus scrape.

Observed: the answer takes about 20 s; 16 idle connections delay it by up to 5 s.

## Cause

In status_server/status_server_main.cc, each connection occupies one of kThreadCount = 16 threads from its acceptance
until the library's timeout of 5 s, and later ones wait in an unbounded queue.

## Fix

`BoundedServer` replaces the library's accept loop. One event loop reads each request's header, of at most 64 KiB, and
only a complete one gets a thread. At most 256 incomplete connections are kept; a further one evicts the oldest.

## Cost

Each request needs a connection of its own.
