# Rate control of a link between sites

## Problem

A link of 20 Mb/s and 80 ms with a 500 ms router queue must stay 97% full of results, while a small message takes at
most 30 ms more than on an idle link. Priorities in the gateway do nothing for that once the bytes are in the router's
queue, and several gateways share that queue.

All figures come from `python3 -m benchmarks.links` on the packet emulator unless stated: one run each, 30 s, on a
32-core machine that others kept at a load of 20 to 140. Shares are of TCP's 19.3 Mb/s. "Delay" is the extra one-way
delay of a 64-byte message.

## Design

Probes on the priority stream measure the one-way delay, so they measure what a small message sees, and neither TCP
retransmissions on the data streams nor a full reverse direction disturb them. While the queue is not empty, the
bytes between two probes divided by the time between their arrivals are the capacity. The queue at present is
predicted from the latest probe and the bytes that the whole site has sent since. The rate steers that prediction to
12 ms, so the controller does not wait a round trip to see its own effect.

Rejected without building: a window on acknowledged bytes (under loss the data streams deliver in bursts, and a full
reverse direction delays the acknowledgements), and `TCP_INFO` round trips (two-way, and blind behind a proxy).

## Each change's own gain

| Change | Without | With |
|---|---|---|
| Pacing at all (otherwise only `TCP_NOTSENT_LOWAT`) | 98.0%, delay p50 423 ms, p99 1,038 ms | 98.2%, p50 13 ms, p99 22 ms |
| The site's gateways exchange their usage (4 gateways, same run) | 94.7%, p99 231 ms | 94.9%, p99 98 ms |
| A delay that a lower rate does not remove becomes the base (delay raised tenfold, proxy emulator) | 1.8 Mb/s | 17.4 to 19.0 Mb/s |
| The same, against a cubic flow | 2.7 Mb/s | 6.7 Mb/s |
| After two such events, leave the rate to TCP (against a cubic flow) | 6.7 Mb/s | 14.3 Mb/s; the other flow gets 4.4 |
| Probes report whether they overtook data (rate cut to a tenth, proxy emulator) | p50 528 ms | p50 12 ms |
| Frequent stalls raise the target (simulated: senders paused 0 to 70 ms of every 100) | 72.9% | 97.3% |
| Spare capacity of the detour (one busy site of three) | 18.95 Mb/s | 38.0 Mb/s |

Against a competitor we now take more than an equal share, because a site has four data streams in use.

## A sudden fall of the capacity in front of a deep FIFO

When both links of a site fell from 20 to 1 Mb/s in front of a 120 s FIFO, round trips grew to 20 s and 81 s. Nothing
bounded the bytes in flight. The estimate fell only while the site had a backlog, which a sender below the old
capacity, or one paced by a relay, does not have. The site's own queue was then taken for a longer path, and after that
for a competitor, which ended the pacing. The simulated link had hidden this: its FIFO held 500 ms.

`EchoWindow` needs no estimate. It stops all but control traffic while a probe is overdue, and accepts a longer round
trip only from probes sent after the queue has drained. It uses round trips to all gateways of the remote site, so a
change of the probed gateway does not reset it. The limit includes one retransmission of a probe
(94.8% at 1% loss).

Simulated, three sites with two gateways each; the longest queueing delay in the first 20 s, and in the next 80 s:

| Change (cumulative) | Load | Without | With |
|---|---|---|---|
| The window; no new base delay while it is closed | saturated, six start times | 13.6 to 18.6 s, then 8.9 to 12.8 s | 9.3 to 9.7 s, then 0.1 s |
| The drain's rate becomes the capacity | 1.8 MB/s in bursts | 15.9 s, then 16.0 s | 6.8 s, then 0.2 s |
| 12 KB of queue is never a foreign delay; competing at four times the capacity at most | 200 KB/s, then saturated | 1.1 s, then 15.9 s in one run of two | 1.1 s, then 0.2 s in six of six |

The last two rows' "with" figures were measured together. The first peak cannot be below 3.2 s, one round trip at the
old rate. A load of 140 KB/s on the 125 KB/s link still keeps up to 1.5 s, since its drains are too short to measure.

On the proxy emulator (`false-deaths`, case "backlog", with 64 workers and 20 KB results; one run each), the round trip
(sampled every 4 s) reached 50 s before. It now peaks at 0.9 s (2.6 s with the window alone), and is 0.16 to 0.26 s from
14 s after the change on. Against a cubic flow the site gets 15.2 Mb/s and the other flow 3.5.

Lowering the estimate whenever the one-way delay rose with the window closed did not help with bursts: a gap between
echoes changes the probed gateway, which discards the samples. The simulated link also replaced a silent session at
once, losing its echoes; its handshake now waits for a FIFO of more than 1 s.

## Bytes that wait in sockets

The controller counted a byte as sent when it entered a socket. During a slow start or after a loss, each stream holds
back up to 30 KB, which probes overtake. The estimate was then too high while the sockets filled and too low while they
emptied. With 16 streams at 1% loss it could swing between 0.1 and 10 MB/s for a whole run. The benchmark had hidden that by
using one loss pattern in every run; it now draws a new one.

| Change | Without | With |
|---|---|---|
| Count bytes when `SIOCOUTQNSD` shows that they have left (`loss-1-cubic`) | 79% and 83% of the link, p50 44 to 59 ms | 96% and 96%, p50 13 to 14 ms |
| The queue holds at least one packet (simulated, two links of 1 Mb/s, eight cases) | 74% to 92% | 90% to 92% |
| Probes follow the bytes sent while no queue is predicted (with the other changes; 300 results of 10 KB in 16 s, share of the payload that is not results) | 6.7% | 5.6% |
| Packets end at a segment's end (20 Mb/s, with the other changes) | 98.2% | 98.5% |

The 2 Mb/s link's percentile of 180 to 250 ms came wholly from its first five seconds; later it was 23 ms. On an idle machine
the old code also gave 24 to 33 ms. Traces showed four causes, which were fixed one after another and not measured apart:

- Data took the priority stream until the data streams had joined, so no probe left in the first round trip.
- One gateway's first probe waited behind the other's burst. Its base delay was too high, and the drain that should have
  corrected it ran while the queue was still long.
- The other gateway took that queue for a longer path, and returned to the "capacity" from before: the initial guess,
  five times the real one.
- A drain empties the queue, which the estimate took as a reason to grow.

On a loaded machine the result was 24 to 30 ms in five runs and 944 ms in one, whose first burst overflowed the FIFO.

A 200 MB message on a new 1 Gb/s link spends its first 1.5 s on growing the estimate. A gain above TCP's doubling would
help only behind the proxy emulator, where TCP has no slow start.

## What failed

- **Lowering the capacity on any busy sample.** Scheduling noise looks like a queue. On a loaded machine the estimate
  fell to half, and on an idle link to its minimum of 16 KB/s. At a 1.6 s round trip it also oscillated (94% in
  simulation). It now falls only while the site has a backlog and the queue stays above the target.
- **A 200 ms minimum filter against that noise.** It hid real queues: at 5 ms delay the site took its own queue for a
  competitor (p50 397 ms). Enabling it only after signs of noise fixed that, but then it gained nothing (98.09% against
  98.06% in simulation), so it is gone.
- **Detecting foreign delay on the filtered delay.** The filter assumes that the queue is ours, so a slowly growing
  competitor pushed the rate to a tenth before it was noticed.
- **Raising the target after every stall.** One stall at the start cost ten seconds of 30 to 100 ms delay. It now takes
  two stalls a second. On real, overloaded cores the gain is unproven: with 80 processes on one core 12.9 and 14.0 Mb/s
  against 5.2 and 2.9; with 24 busy loops on two cores 18.4 and 17.2 against 17.7 and 18.6.
- **Blaming the controller for bad runs after a heal** (unpaced for 15 s, delay p50 500 ms). The main cause was the
  benchmark: all its processes shared one scheduling group of a busy machine, and starved. With a session each, the same
  code gave 98% and p99 19 to 29 ms. The "without" figures above predate that correction. A fix written meanwhile
  (throttle without echoes, distrust probes for 4 s) gained little then and gave 1.8 Mb/s when starved, so it is out.
- **Round robin by packets** gave a relayed sender 20% of a link instead of 25%. The scheduler now counts bytes.
- **Retiring an incarnation whenever another became reachable.** Seed 88 of the fault simulation had a relay report a
  predecessor that a fresh gateway had never seen, and the live one stayed unreachable. Relays can now only raise it.

## A detour beside the relay's own traffic

In the lab's run the arm site's link was 86% to 90% full, although legacy had a backlog that it could have relayed. The tests had
covered an idle relay and a saturated one. A relay offered nothing once its own packets had waited for tokens during 300 ms. But spare traffic
takes all idle tokens, so beside it every packet waits: the relay took its own offer for an overload, withdrew it, and began again.

Simulated, with random arrivals at the relay; the share of its link that is used, of at most 0.99:

| Change, cumulative | Own load 0.4, single messages | 0.7, bursts of 50 KB | 0.85, single messages | 0.4, bursts of 200 KB |
|---|---|---|---|---|
| Before | 0.83 | 0.86 | 0.89 | 0.83 |
| Overload means a queue that has not been empty for 300 ms | 0.99 | 0.90 | 0.95 | 0.85 |
| The relay queues 100 ms of the capacity, not 50 ms of the offer | 0.99 | 0.93 | 0.97 | 0.89 |
| The own rate is averaged over 1 s, not 0.4 s | 0.99 | 0.92 | 0.97 | 0.89 |
| And an overload must last 1 s | 0.99 | 0.97 | 0.98 | 0.95 |

A queue of 200 ms with offers down to 2% of the capacity gave no more. The relay's own traffic and the delay of small messages are unchanged.

On real processes at 5 Mb/s, the relay's link went from 86% to 99% full.

## Where the lab's run loses its time

From the saved results and started units of each site in steps of 3 s, at `--scale 0.15` on 8 cores:

| Loss | Size | Remedy |
|---|---|---|
| After the kill of a gateway with a backlog, its spool and its workers' buffers both cross the link | 14,000 results, 4.5% of the time | Relays discard batches whose units are finished. The share of the roofline does not show this loss, since it counts these bytes as the cost of a result. |
| The detour leaves the relay's link idle | Up to 15% of that link | Above |
| The arm site cannot fill its link during the cut | About 1%; 2% of the full run, where the ratio is higher | None: the roofline counts that link as full |
| Start: handshakes, admission, the first unit and TCP's slow start | 2.5 s, 1% | None tried |

The first guess for the first row was a lost spool: a portal was killed just after a takeover, and 18 s of results seemed to be missing. A run with
only those two faults lost nothing. The duplicates had merely reached the front of the queue during the outage.

With the first two remedies, a run on another such machine took 240 s and reached 94.8%, against 236 s and 247 s, both at 94.5%, before. So no
gain shows there. The gateways, workers and link emulator nearly fill the 8 cores, and the ratio varied from 3.96 to 4.24 among the three runs.

## Messages through a relay

Only bulk data followed a relay's offer. When preflight's filler began on a route through the sibling gateway, which is not paced, the channel's window of
32 MiB piled up there, and the site's results waited for minutes. A backlog of messages now follows the offer too: no hang in 192 runs, but one
measured 1.2 of 4 Mb/s. The filler now also starts 0.5 s after the first session; the lowest of 240 runs is 2.9 Mb/s.

## A flapping link

A link-bound job on the proxy emulator used 65% to 86% of a flapping link's uptime. A trace of the controller showed two causes.
Probes that had waited out the cut looked like a queue of seconds, so the capacity fell to a quarter or a tenth and took a second to
return. And the fresh session that is dialled during a cut replaced the old one half a second after the heal, which dropped
about 240 KB in transit.

| Seconds up, down | Before | Both remedies |
|---|---|---|
| 1, 0.5 | 65% | 92% |
| 2, 2 | 69% | 94% |
| 3, 1 | 66% | 97% |

These are means over the cycles of one run each, at a load of 50 to 100. The session is never replaced in the first row, so that gain is the
controller's alone. The first attempt ignored every echo while `EchoWindow` was closed. A light load in front of a deep FIFO
then kept 3 s of queue, where the test allows 1 s. Echoes are now ignored only after a silence of 400 ms.

Over a whole run the first row is 89.8%. Its limit is 90.0%: each cut repeats the 80 ms in transit, and framing takes 2.2%.

The emulator holds its data through a cut. On a real link, each heal also costs three round trips and a slow start, which was not measured.
