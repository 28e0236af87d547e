# One dispatcher per site, and snapshots instead of reliable state

The main job first ran at commit `b649c1b521777f1fee1ac6bd66311e3fea3de1b7`, tagged `baseline`.

## Problem

A site has several gateways, any of which may die during a cut, possibly together with a worker. Its leases must
survive that, and a dead worker's unit must be re-issued without the master.

## Options

These were compared on paper; only the second was built.

1. **Each gateway is a sub-site with its own leases,** which a sibling adopts. No election, but two queues per site
   that have to be balanced against each other during a cut, and a paused gateway that resumes with stale leases needs
   the same arbitration as an election.
2. **One dispatcher, mirrored; every gateway relays results.** One queue. The worry was that one thread could not serve
   a site. It does: with units assigned as ranges, one site dispatched 21 million empty units a second on 8 cores, at
   0.06 us of gateway CPU per unit.
3. **A consensus group per site.** Two gateways have no majority, and nothing here needs one: two dispatchers can only
   cause duplicate executions, which the log discards.

## No state has to survive a connection

The alternative was an acknowledged, persistent message for each lease, assignment and return. Instead, whoever connects
sends a snapshot, and one rule repairs everything else: a leased unit that is not queued, assigned, held or parked for a
grace period is queued again. With that rule removed, the simulator's third seed never ends. With the *immediate*
re-issue after a death removed, it took 3,697 seeds to notice, because the rule nearly meets the bound by itself.

Results go from hop to hop, each keeping a batch until the master's acknowledgement returns, instead of end to end from
worker to master. So the gateways of the master's site keep what crossed the link through a master restart, and the
codec's history survives it.

A large result is logged as independent fragments. Reassembly in the master would have needed 30 GB for 300 workers with
100 MB each, or a second copy on disk.

## Who is blamed for a crash

A worker with tiny units has thousands assigned, and finished ones whose results are still in its memory. Announcing each
start costs a message per unit, and is wrong whenever the announcement is queued behind a result. Re-running all
suspects one at a time is exact but slow. The worker now stores the running unit's id in a page shared with its agent,
which reports it with the exit status: two stores per unit. Blaming the first assigned unit instead fails a valid unit at
the simulator's seed 6.

SIGKILL is ambiguous: an operator, a batch system, or the kernel ending a unit that exhausts memory. Failing a valid unit
is a wrong result and retrying a bad one only costs time, so it counts toward the larger limit. Counting it as a crash
fails a valid unit at seed 40.

## The event loop

`base/event_loop` is 130 lines on epoll rather than Asio. The compute thread takes the loop's mutex and writes a result
to the socket itself, so the result is out of the process before the next unit can crash it, without a thread switch;
MPI calls poll the same way. Asio was not measured.

## What the simulator found

All three had passed the tests on real processes.

| Seeds | Fault | Fix |
|---|---|---|
| 6 of 601 mild ones | A re-issued unit went to a worker that had died silently while idle, so it waited for two verdicts. | An urgent assignment is confirmed within 200 ms or given to another worker too. |
| about 1 in 300 | Two gateways of the master's site each used the other as its portal while the master was down, and forwarded in a cycle until memory ran out. | A sibling without the master is dropped as a portal at once; a commit point is forwarded only if it is new. |
| 8 in about 20,000 | The duplicate of a straggler was killed, and was not re-issued because the first worker, silently dead, still "had" the unit. | A death re-issues whatever other workers have. |
| 1 of 100,200 | Both workers of a site were killed within 60 ms; the master recalled everything, and a cut then held the unit at another site. | A site keeps its units for a grace period without workers. |

A wrong guess on the way: that the first row came from recalls of re-issued units. Excluding those from recalls is right,
but fixed none of the eight seeds tried.

One failure was the check's fault: a fixed bound of 8 executions per unit, against a seed that killed the same unit's
worker eight times. The bound now depends on the unit's interruptions.
