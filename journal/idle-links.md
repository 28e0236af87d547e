# What an idle link and an idle gateway cost

Three symptoms had one cause: every gateway did constant work for every other gateway. 32 nearly idle gateways used
2 cores, 64 sites hardly started, and probes and reports took over a quarter of an idle 256 kb/s link. The opposite
fault existed too: data streams had no traffic at all while idle, so a relay could drop one unnoticed, and the site then
stalled for ever.

All figures are single runs on a shared 32-core machine with a load of 20 to 80, where one wake-up of a cold process
costs about 100 us. Each site has two gateways and one worker, with units of 1 s.

| Step | CPU of 32 gateways | CPU of 128 gateways | Wake-ups per gateway and second |
|---|---|---|---|
| Probes only with traffic or every few seconds; incremental routes, announced over backbone links only | 0.76 cores | 7.2 cores | 245 |
| The router serves only due sites; ticks slow from 10 to 100 ms while nothing happens (built with `-O1`) | 0.63 | | 152 |
| The scheduler reports on changes, and otherwise once a second | 0.36 | 1.5 | 104 |

I first expected the probes to be nearly all of it. After they were gone, the profile showed wake-ups, and loops over
all sites in each of them.

## When to probe

| Option | Verdict |
|---|---|
| A longer fixed interval | Delays the detection of a cut on a busy link. |
| An interval from the measured capacity | An idle link has no measurement. |
| A packet takes a probe with it, and silence counts from the oldest unanswered probe | Chosen. A cut is found whenever there is something to send, and the probe shares the packet's TLS record. |

Acknowledgements must take a probe too. Otherwise, in a one-way cut, the receiver keeps sending them into the cut.

That alone was a regression, which only the link benchmark showed: during a cut with a detour, the 99th percentile of the
delay was 2.8 s instead of 0.11 s. Two sites have four sessions. The route moved from the silent one to an idle one, whose
timeout only then began, and so on. A late echo, or bulk data from the other side, now has all gateways of the site probe.

With the scheduler's rarer reports, an idle 256 kb/s link went from 26% and 28% in its two directions to 3.4% and 3.6%,
counting TCP/IP headers and TCP's own acknowledgements.

## Many sites

A change of one session sent the whole list of links to every neighbor, and each receiver recomputed every route: the
fourth power of the gateway count at start-up.

| Option | Verdict |
|---|---|
| No default links between most sites | MPI traffic would share the master's links, and `preflight` could not check the others. |
| Dial on demand | The status could not tell an unused link from a broken one. |
| All links, but only a *backbone* exchanges routes and opens its data streams early | Chosen. With 9 sites or fewer every link is on it. |

Sessions with the master's site are dialed first, and the others 50 ms per site later. With that, 64 sites ran 45 units
of 1 s each in 48.3 s; before, in 51.7 s, on a machine with twice the load.

## Dropped data streams

TCP keepalives were there already, but a relay answers them itself. A probe with an echo on each stream would need a
timeout that suits a full queue. The receiver instead compares each data stream with the priority stream: if only the
latter receives, the former is lost. A cut and a pause silence both, so they need no special case.

Without BBR a session has 16 data streams, and so eight times the keepalives. Opening 14 of them only with the first data
avoided that, but at 1% packet loss the link then carried 79% to 91% of TCP's goodput in four runs, against 95% to 96% in
three runs with all streams open from the start. The likely cause was the rate control's
[count of bytes that wait in sockets](link-rate-control.md#bytes-that-wait-in-sockets), which later gave the same figures.

The 14 streams now have keepalives only while the session carries data, and TCP's own every 25 s. Streams 1 and 2 take all
traffic until they are full, so a dropped spare stream matters only under load. On the packet-level link, an idle
256 kb/s link without BBR went from 8.1% to 4.7%; with BBR it went from 3.2% to 3.9%, with the stream for copies.
