# Flow control, sizes and failure handling in the MPI layer

## Bounding unmatched messages

A master may have 640 senders and no receive posted.

| Option | Outcome |
|---|---|
| Stop reading a sender's channel when too much is unmatched | The messenger offered this at first. It needs no round trip, but an acknowledgement or a revocation queues behind the blocked data, and one message of any size still arrives from each sender. Dropped before use. |
| A fixed eager limit, then rendezvous | Every larger message costs 160 ms across sites. With Open MPI's default limit, a Gather of 20,000 bytes per rank took 2.3 s; with a 2 MiB limit and the linear algorithm, 0.38 s (mpi-collectives.md). |
| **A window of unmatched bytes per pair, then rendezvous** | Chosen. A message is eager whenever the receiver keeps up, and memory is bounded. |

## The size in a status

A probe learns the size before the receive type is known, and three `long`s are 12 bytes from one site and 24 from another.
`MPI_Pack` has the same problem: its buffer may be unpacked on any ABI, in other pieces than it was packed in. A type
description in each packed unit would break programs that size buffers by `sizeof`, and external32 truncates `long`. So one
portable form serves both (`src/mpi/portable_form.h`), and a status holds the message's size in that form.

## The cost of the layer

Instructions in the MPI layer for one 8-byte `MPI_Send` and one `MPI_Recv`, without polling, summed from callgrind's profile of
20,000 round trips over shm: about 1,350 at first, and about 1,150 after inlining the peer and context look-ups, the error check and
single-byte varints, together with `-fno-semantic-interposition`. The changes were not measured separately.

## A death that no call needs

It must end the job under the default error handler. Aborting at the notice would break programs in which only the master
handles errors, and would race with `MPI_Comm_set_errhandler` at start-up. So each rank with only fatal handlers votes 2 s after the
notice, and the lowest live rank aborts once all live ranks have voted.

## Agreement

The coordinator is the lowest live rank, which takes one round trip of the slowest link. A tree would scale further, but must be
repaired after each death. `src/mpi/agreement_test.cc` runs the protocol under 10,000 seeded schedules. On real processes, 90 of 90
runs recovered while timers killed half of the ranks at arbitrary points (`asynchronous_deaths` in
`tests/programs/mpi/failures.c`, over tcp, shm and emulated links).

## MPI_Init in an ensemble

An ensemble program may call `MPI_Init`. If that joined the MPI job, a restarted worker would be refused as a dead rank. Joining at
the first communication in every program would leave idle ranks without heartbeats or votes. So only a program that links
`mc_run_ensemble`, which a weak symbol reveals, joins late.
