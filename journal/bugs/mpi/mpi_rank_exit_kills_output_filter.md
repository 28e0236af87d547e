# Mpi rank exit kills output filter

Class: lost data. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/mpi/mpi_rank_exit_kills_output_filter.sh`.

## Symptom

The wrapper of an MPI program compresses each rank's output: `exec > >(gzip > series.$METACOMM_RANK.gz)`. The filter
ends a second after the model, as on a slow disk; a `sleep 1` before gzip stands for that.

Expected: both files have all 1,000 lines, or the status is nonzero.

Observed: status 0 and no message; the files are empty. With xz and 17 MB for each rank, they were cut short without the
sleep.

## Cause

NodeAgent::HandleChildExit (launcher/agent/node_agent.cc) sends SIGKILL to the process group of a rank as soon as the
rank has exited, also after MPI_Finalize and status 0.

## Fix

After the orderly end of an MPI rank or a master, the agent reports the exit only when the process group is empty. It
waits without a limit for a process whose standard input is a pipe without writers, and 10 s for any other, which it
then kills with a message.

## Cost

A wrapper that leaves a background process behind delays the job's end by 10 s.
