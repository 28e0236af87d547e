# The simulator runs the real gateway

The job simulator had its own routing, reachability, death decisions and wiring, with a timeout that differed from
production. A fault in the real ones could not fail a seed.

| Option | Verdict |
|---|---|
| Turn the rank server and the site client into state machines with `now` parameters | Their wiring, where the order of events is decided, would still be written twice. |
| Simulate sockets below `EventLoop` | Runs TLS and byte streams for nothing, and needs a fake `epoll`. |
| An interface with only the clock and the timers, `EventScheduler` | Chosen. `Router`, `RankServer`, `EnsembleService` and `SiteClient` run unchanged. `Connection` and `LinkLayer` were interfaces already. |

The router's tests had a second simulated network, which is now the same one. All 400 seeds passed on the real gateway
with unchanged limits, at about 0.12 s each.

The old network dropped and duplicated packets. TCP does neither, so a loss is now a delay of one round trip, and frames
are lost only with their session.

I also wrote a second clock that stood still while the simulator skipped idle hours, so that heartbeats would cost
nothing in jobs with 10-hour units. It was removed before it ever ran: the scheduler's sweep moves gigabytes, which
cannot go through packets in any case, and has a fluid model of its own.

## Own pauses

The failure detector, the router, the gateway's election and the master each noticed their own pauses, in four ways.
The router and the master shifted stored times afterwards, which misses an event that is handled before the next
tick. `RunningClock` instead gives a time that does not contain the pause, also at that moment.
