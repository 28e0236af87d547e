# Workers reach the gateways through their agent

## Problem

Each gateway sent each worker three heartbeats a second, so that a worker could leave a silent gateway within 1 s. An idle
gateway with 4,800 workers took 45% to 68% of a core. At the lab's 9,600 workers its event thread was 82% to 88% busy at
peak traffic, and more gateways did not help, since every worker connected to all of them.

## Options

`python3 -m benchmarks.suite hosts-idle --scale 0.5`: 150 hosts of 32 workers in long units. One run each, on 32 cores at a
load of 30 to 110.

| Option | Dispatcher | Other gateway | Cost elsewhere |
|---|---|---|---|
| Release 0.2.0 | 45% | 42% | |
| A heartbeat every `reissue_timeout` / 10 (`experiments/rare_gateway_heartbeats.patch`) | 14.8% | 11.1% | Workers leave a silent gateway after 10 s instead of 1 s. The cost still grows with the workers |
| Tunnels through the agent | 6.5% | 2.4% | One more hop |

On eight idle cores the gateways still took 5.2% and 3.5%, for three heartbeats a second to each agent. An agent that has sent
nothing else for 5 s has no result at risk, so it now gets one per `reissue_timeout` / 10: 3.5% became 1.9%. The dispatcher's own
share fell from 1.7% to 1.0% when it checked its workers once a second.

Two more options were rejected on paper:

- **The agent carries only liveness,** and workers keep silent connections of their own. That needs no second hop. But a
  firewall can drop an idle connection while the agent vouches for its worker, so it needs keepalives after all. A
  gateway's restart would cost 9,600 handshakes instead of 300, and while it is down, every worker dials five times a second.
- **No direct connections at all.** One agent thread would copy every result twice more, and ingest is already limited by
  memory copies. A paused agent would also turn 32 healthy workers into deaths.

## Design

- A tunnel is a `Connection`, so nothing above `SiteClient` and `RankServer` has changed.
- The agent opens the tunnels, with the same id on both hops, and forwards frames without decoding them. A worker has no
  redial timer, and sends one heartbeat per `reissue_timeout` / 10.
- The proxy has a thread of its own, because the agent's loop blocks to start processes and to write logs.
- The socket is in the abstract namespace, with the usual handshake. An inherited descriptor would not survive wrapper
  scripts, and a worker in another network namespace simply fails to connect and dials the gateways.
- Anything unusual, such as a refused run, closes the worker's connection to the agent. The worker then meets the error
  directly, with the existing messages.

A worker with heavy traffic moves to direct connections. An ordinary reconnection would have been simpler, but it loses an
assignment in transit, which is found only seconds later, and sends every unacknowledged result again. So both ends exchange
a last frame through the tunnel, and hold their output until the new connection is up. The threshold is an average over
the worker's life: with a token bucket, one 10 MB result per half hour would have moved every worker and brought the
heartbeats back.

MPI ranks stay direct. A gateway bounds the packets that it queues for each rank, and an agent would have to repeat that.

## A gateway lost at the lab's size

640 hosts of 32 workers on 64 one-core machines, members of 20 s, 1,024 flood results a second, links of 20 Mb/s. Legacy's
dispatcher is cut off from everything. One run each.

| Version | Gateways | Spread of the members | Busy | Legacy in its worst 10 s | Duplicates |
|---|---|---|---|---|---|
| 0.2.0 | 4 cores | 20% | 99.8% | 98% | 117 |
| 0.2.0 | 1 core | 5%, so results arrive in waves | 98.7% | 67% | 269 |
| Tunnels | 4 cores | 20% | 99.95% | 99% | 135 |

An earlier run of 0.2.0 on other machines had half the site idle, a link at 8 of 20 Mb/s and 6,600 duplicates. Only the
second row comes near it, so its cause is inferred: a gateway without spare processor time acknowledges late, the site
takes the late acknowledgements for the link's capacity and starts fewer units, and workers that leave a gateway for a
second send their backlog again. The tunnels remove the load. A relay now also discards an unsent result once another copy
at its site is saved; that change's own gain was not measured.

## A paused gateway

With the dispatcher paused, a result waited up to 3.1 s. Most of the slow results came after the pause: workers returned to the
gateway before its links were up. They now wait 5 s, and the 99th percentile fell from 2.7 s to 1.1 s. The worst, 2.3 s, is above the
1.55 s that detection and the backlog on the link explain; results that cross the link twice are the likely rest.

## 102,400 workers

The first run was 79% busy, with 269,000 copies leased. The first guess, that late acknowledgements had lowered the
measured capacity, was wrong: replaying the run's acknowledgements through `TransferModel` gave the delivered rate, and the
scheduling model with such delays lost only 2%. A log line in the dispatcher then showed a mean unit time of 4 s for units of
8 s. Workers tick ever more rarely in a long unit, and another rule took each gap of over a second for a suspension. Neither
simulator saw it, because both tick at the shortest interval.

`status` took 0.6 to 1.1 s, nearly all of it to parse the list of running units, which now has the oldest 1,000 of each site.

With both fixes the run was 99.9% busy, and `status` took at most 0.18 s. Each one-core machine starts 640 workers. In the
first run all computed after 20 s. In the second, which had the observer, half computed after 14 s, 99% after 24 s and the last after 32 s.
Results took a median of 7 s to become durable even without a fault, since members that start together end in waves that exceed the link.

A third run had 2,560 workers on each four-core machine, and wrote to the machines' memory beforehand, because their host backs a page only
at its first use. All workers computed after 25 s. That does not separate the code's gain from the set-up's.

One machine lost power. Half of its units ran again after 14 to 21 s, and the others after 38 to 44 s. The dispatcher declared those workers dead
one whole timeout after a gap of 2 s in its re-issues. So it had stalled, and restarted every timeout as after a pause. A rank that was silent
for three quarters of its timeout before a pause now keeps it. What caused the stall is not known.
