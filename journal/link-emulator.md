# The link emulator

## Problem

The demo and the tests need 20 Mb/s links with 80 ms of delay, cuts and queues, on a machine where the user has
no root. netem, TUN devices and network namespaces all need it.

## Options

1. **Shape inside the gateway.** Not built: the code under test would contain its own link, and two gateways of a
   site could not share one bottleneck.
2. **A packet-level link between namespaces.** The most faithful, but needs root. Kept for the benchmarks, because
   only it shows congestion control, loss and retransmission backoff.
3. **A TCP proxy with one queue per direction.** Chosen for the product.

A proxy cannot drop packets, so a full FIFO blocks its senders instead. Two details keep it close to a real link:
it charges 52 header bytes per 1,448 payload bytes, and it fixes its receive buffers at 64 KB, because an
autotuned one would be a second queue, of seconds at this rate.

## Measured

`python3 -m benchmarks.suite link-fidelity`: 20 Mb/s, 80 ms, 500 ms queue, four bulk streams; one run, load 10 on
32 cores.

| | Emulator | Packet-level link (cubic) |
|---|---|---|
| Goodput (the bound is 19.31) | 19.30 Mb/s | 19.41 Mb/s |
| Connect and first reply | 338 ms | 330 ms |
| Idle round trip | 163.0 ms | 160.8 ms |
| Round trip under load | 665 ms | 581 ms |

The 19.41 is an error of the 20 s window: TCP delivers in bursts after a retransmission. The 2 ms are the event
loop's timer resolution. Under load the emulator's FIFO stays full, whereas cubic backs off after each drop, so
the emulator is the harsher of the two for latency. It is the more lenient after a cut: its connections continue
at once. The `long-cut` benchmark therefore uses the packet-level link.

## Fault schedules

A schedule in seconds misses the run on a machine that is much faster or slower than its author's. Faults can
therefore also be due at a percentage of saved units, which the demo and the main benchmark use.
