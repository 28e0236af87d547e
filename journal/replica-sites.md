# A voter at each of three sites

## Problem

All three copies of the log were at the master's site. With one outage of a cluster in 81 days, 31% of month-long runs stop saving
for a median of 22 hours, and a destroyed site loses every result.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How is "synced at two sites" enforced? | By placement: one vote per site, so every majority spans two. The commit rule and the stored holder set are unchanged. | Sites in the holder set, and a second commit rule |
| Does a vote leave a site that is down? | No. | Moving it after the timeout lets the job survive a host's reboot during an outage. But one site then has two votes, and its destruction leaves no quorum that can prove itself, so it needs `recover`. A stall that ends by itself is the lesser harm. |
| How do holders reach each other? | The gateways relay whole connections, and the far one dials with the dialer's identity. No listener changed. | Replication messages as a service of the gateways, which would have needed a second set of timeouts and sessions |
| Which traffic class? | Small backlogs overtake, large ones share the bulk queue, and chunk numbers restore the order. | Bulk alone puts heartbeats behind leases. Control alone lets a catch-up starve the results. |
| How does a gateway change the master's site? | It builds its services again in the same process, and stores nothing. | Storing the site and exiting restarts for ever on a full disk. Switching in place touches routes, leases and the codec's histories. |
| How is a lineage marked? | A record that counts takeovers, and precedes epochs in every comparison. | High bits of the epoch: generation ids need them. Epochs alone: the old site may restart with a later one. |
| Is the move for `drain` special? | No. The master names a successor, which starts without a timeout. With two sites, joint consensus moves the votes. | A second protocol for an orderly move |

## What the tests found

- **Two sites were elected at once** (simulation, 1 seed in 150). Replication frames arrive before the reports that cross a link twice a
  second. The second site took the first one's epoch record for a longer log of its own, and so for a higher rank. Both masters were
  fenced, and the brief commit restarted `site_takeover_timeout`. Now a promise counts as news of a master, and any master that serves sets the master's site.
- **After `metacomm takeover`, the returning site's gateways stopped the job** (processes). They remembered an acknowledgement
  that the new lineage lacks. The simulation has no gateways.
- **A returning origin never started its gateways** (processes). Its supervisor read the holder state from before the outage, in which every site was heard,
  and the agent wrote none until it heard a master, for which it needs those gateways.
- A wrong guess: the check that two sites have synced a result failed once. A site had been destroyed while its acknowledgement was in flight, which the design allows.

## Measurements

`python3 -m benchmarks.replica_sites`: three emulated sites of 16 workers, 20 Mb/s and 80 ms, and incompressible results. The machine was shared, so the times are noisy.

| Case | Without `replica_sites` | With |
|---|---|---|
| 1.9 Mb/s of results, 60 s of work | 64.1, 66.2 and 64.5 s | 67.9, 67.9 and 68.2 s |
| The same, 240 s of work, once | 244.3 s | 248.0 s |
| Full links: 288 MB, 30 s of work | 38.9 and 39.3 s | 129.0 and 129.0 s |
| Each site erased for 45 s in turn, 180 s of work, once | | 240.7 s, 93.5% of the limit |

At the lab's pace, the cost is about 3.7 s for either length, so it is no share of the run. With full links, every result crosses
each of the master's two links, which takes 115 s. Without the option, the master's site computes most of the units itself. With
`site_takeover_timeout = "20s"`, saving paused for 22.8 s and 22.2 s when the master's site went.

Two of those 3.7 s were the origin's wait for another voter to confirm the stop, after the gateways had ended. It never came, so a cancelled
job also lacked the marker `latest`. A committed end now needs no confirmation, and for another one the gateways stay for a second. A run of 12 units of
1 s took 3.5 s without and 7.1 s with `replica_sites` before (once), and 3.9, 3.8 and 4.2 s against 5.6, 5.7 and 5.7 s afterwards, on a loaded machine. The rest is
round trips: the promises and the first commit at the start, and the end's own epoch. The 60 s case then took 63.9, 63.8 and 64.2 s
without, and 67.3, 66.4 and 65.5 s with.

## Open

- References in place of payloads would let the results of a full link cross it once.
- The power loss of a whole site was only simulated.
