# Link outage drops output lines

Class: lost data. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/link_outage_drops_output_lines.sh`.

## Symptom

Rank 1, at an ssh site, prints 200 numbered results in 10 s. The ssh connection stalls for 3 s, is closed, and is opened
again. A real ssh closes it after 45 s of silence.

Expected: all 200 lines, in order; or a nonzero exit status.

Observed: exit status 0, and the lines of the stall are missing. No message says so, and no log has them.

## Cause

AgentDaemon::SendOutput (src/launcher/agent/agent_daemon.cc) holds output back only while it knows that it is detached.
What it has written into a connection that turns out to be dead is neither acknowledged nor sent again.

## Fix

An agent keeps each output until the supervisor acknowledges it, and repeats the rest on the next connection, before its
states. The supervisor skips what it has written.

## Cost

MPI ranks block in their writes once their host has 4 MiB of unacknowledged output.
