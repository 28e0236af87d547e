# Inputs, threads and MPI packets in the gateway's codec

Only results went through the codec, on one thread per stream. Raven's rainfall crossed the link at 170 kB per member,
and depth grids reached 53% of a 100 Mb/s link's limit.

## Inputs

| Option | Verdict |
|---|---|
| Compress at the master, and decode at the dispatcher | The master is the user's program, which links no zstd, and the state would have to follow each session. |
| Code each `Lease` as one byte string | The text transform needs a whole file without binary bytes, and members' files would not line up. |
| Cut the encoded message at its inputs and files, and code each part | Chosen. The decoder only concatenates, so a wrong cut costs bytes and never correctness. |

A decoding failure of results was repaired by the relay, which sent all its batches again. Leases and chunks have no such
step, short of a new session. The stream now retains each message until the decoder confirms it, which repairs all kinds
alike and removed two messages from the ensemble protocol. The retained bytes are shared with their owners, and bounded
by credit and the lease window.

Raven with its own rainfall per member, on a link of 8 Mb/s, against a master-worker with `zstd -19` for each file:

| Codec | Link bytes per member, out and back | Against the peer (60 kB, 178 kB) |
|---|---|---|
| Before the file transforms; 100 members at 10 Mb/s | 25 kB, 195 kB | Not comparable: the peer lacked processor time |
| With them; 400 members, three runs | 10 kB, 56 to 58 kB | 2.81x, 2.89x, 3.06x |
| With them; 1,000 members at 20 Mb/s, one run at a load of 70 | 11 kB, 60 kB | 2.75x |

The codec alone needs 51 kB for the two outputs, so the rest is the link's framing and two gateways with half of the
history each. The start costs about 2 s of the 25.

## Threads

| Option | Verdict |
|---|---|
| Parallel planning inside one model | Keeps the ratio, but every result depends on the one before, and the decoder stays serial. Not built. |
| N equal lanes, restarted when N changes | A short burst at the start would cost a short run its history. Not built. |
| The first lane keeps its history, and further lanes of 16 MiB come and go | Chosen. A slow link never sees a second lane. |

Memory for the further lanes is the part of the budget that the first lanes reserve for the failure of a sibling gateway.
Only the receiver knows whether that is free, so its feedback grants the lanes.

The encoder was not the only limit. A gateway got one grant of 8 MiB per round trip, which is 52 MB/s of results at
160 ms, or 84% of the limit for two gateways before any other loss. A portal that holds few batches now shares 48 MiB
among its senders, and a sender keeps as much in reserve as it was last granted.

Depth grids from one site at 80 ms, on 32 idle cores, alternating, three runs each. Lanes and credit were not measured
apart.

| Link | Before: results/s, ratio | After | A gateway's peak memory |
|---|---|---|---|
| 100 Mb/s | 4,806 to 5,004, 8.9 to 9.4 | 6,542 to 6,558, 10.4 | 214 MB, then 271 MB |
| 1 Gb/s | 5,112 to 5,188, 5.3 | 10,924 to 11,044, 7.0 | 133 MB, then 327 MB |

The old rate at 1 Gb/s is the credit's limit. The new one leaves the link 75% empty; the limit is the workers, which need 2.1 ms
for a grid and so 22 cores. The gateways used 4.7 cores, and none of their threads more than 55% of one. On a host with a load of 130, the first version
reached half the limit at 100 Mb/s: lanes gain nothing without free cores.

For a while a stream ignored up to five periods of an empty link before that link had ever been full. The loss of ratio that
prompted this turned out to be the link's framing. In three side-by-side pairs of `link_bound_raven`, a member took 58.3, 58.4
and 55.2 kB with the rule, and 56.7, 57.5 and 55.2 kB without, so it is gone.

## MPI packets

| Option | Verdict |
|---|---|
| Send bulk packets through the reliable stream | Prediction across packets, but a second reliable layer under the ranks' own, and no fair queueing between ranks. Not built. |
| Compress while a model of the link's queue is not empty | A capacity estimate that is too low would then throttle the link for good. Not built. |
| Code each packet alone, at the level whose measured time and size move the most data | Chosen. |

One message of sparse floats at a delay of 40 ms, alternating, two runs each on a machine with a load of 50:

| Link, message | Without | With |
|---|---|---|
| 20 Mb/s, 12 MB | 5.16 s, 5.15 s | 2.03 s, 2.18 s |
| 200 Mb/s, 120 MB | 5.82 s, 5.53 s | 2.18 s, 1.93 s |

## Measuring a link in preflight

The rate controller knows the capacity only after the link has been full, and a trial has one worker. So a gateway sends
filler in the class of messages, which takes no spare detour, and the receiver times it. The site's results wait meanwhile;
otherwise a short job would end before the measurement.

## A link's first packets

8 MB of a sparse field took 3.5 to 5.2 MB on a link of 8 Mb/s, although zstd gives 2.1. The first 1 to 1.3 MB went uncompressed,
since the capacity is known only after 0.6 s. Compressing the first 2 MiB regardless changed nothing, because the rank's window then grew
faster; with 4 MiB the link carries 2.6 to 3.4 MB. Up to 0.9 MB more are packets under 4 KiB, which the rank sends when its window opens a little.
