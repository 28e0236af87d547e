# Direct messages inside a site

## Problem

Messages inside a site should be as fast as Open MPI's (8-byte latency at most 1.2 times, 1 MB bandwidth at least
0.9 times), keep their order when a connection is reset, and not ruin a host with more ranks than cores.

## Structure

The starting design ran the end-to-end channel's packets over the site transport. That costs a packet buffer and a
reassembly copy per message, on a path that is already reliable. It was not built. Instead a transport is a byte stream,
and one thin layer keeps unacknowledged bytes so that the pair can change paths at any byte. The channel through the
gateways is one such path. This also removed the planned address directory: ranks exchange addresses over that path.

With one write in twelve cut by a reset, in ranks and gateways, 12,000 resets caused no gap, duplicate or hang.

Flow control was first planned in this layer. It is in MPI's instead, which can hold back payloads without
holding back acknowledgements and revocations.

## Latency on shared memory

Medians of alternating runs, in microseconds for 8 bytes. The machine was shared (load average 70 to 430 on 32 cores),
so both implementations ran with real-time priority. Runs vary by a factor of three, presumably with the cores' distance, and
differences below about 0.03 are noise. Only figures of one series are comparable.

| Series | Change | metacomm | Open MPI |
|---|---|---|---|
| 21 runs | Size and data in one cache line; the next line cleared in advance | 0.631 | 0.421 |
| | `-fno-semantic-interposition` | 0.631 | |
| | Write first, copy for retransmission afterwards | 0.593 | |
| | On receiving, prefetch the reply's line for writing | 0.495 | |
| | Also prefetch the line after the polled one (removed) | 0.523 | |
| | Check the clock and descriptors less often | 0.507 | |
| 41 runs | Inline one-byte varints, alone | 0.485 to 0.495 | 0.447 |
| 61 runs | Before | 0.491 | 0.430 |
| | The compiler flag, inline varints and a shortcut for one-byte sizes, together | 0.449 | |
| | Prefetch after handling the message instead of before | 0.406 | |

The profile is flat: about 3,000 instructions for a send and a receive, with no function above 170. The gain came from
overlapping them with the cache miss. The likely reason that the later prefetch is better: after an early one, the polling
peer takes the line back before the reply is written.

Two pipelined copies through a 256 KiB ring in 32 KiB records reached 22 GB/s for 1 MiB, against Open MPI's 11.6 GB/s. A
single-copy path (`process_vm_readv`) was therefore not tried. TCP needed no tuning: 7.9 against 8.0 µs, and 0.91 to 1.01
times the ping-pong bandwidth in two series.

## Oversubscription

A waiting rank polls, yields every 10 µs, and stops polling for a while if a yield was slow. At a load average of 140
without priority, a TCP ping-pong took 13 µs, and Open MPI's, which never sleeps, 4,300 µs. With 16 ranks on two loaded
cores, one hop of a ring took 42 µs on TCP and 23 µs on shared memory, against 89 and 12 µs for Open MPI with
`mpi_yield_when_idle`. So sleeping loses to yielding on shared memory, because the wake-up goes through a socket; it was kept
because an idle rank then uses no processor.

`ofi` first took 15,600 µs per hop in that test. Libfabric's wait descriptor was watched all the time, and evidently stayed
readable without work, which counted as progress and prevented both yielding and sleeping. Watching it only during a sleep gave 43 µs.
