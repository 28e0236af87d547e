# A supervisor for each site

## Problem

One supervisor, on the master's host, had an ssh connection to every agent. Agents outlived it, but nobody restarted them. So during
an outage of the master's site, each host that rebooted was lost, and so were all allocations if the submit host's agent died. Two more faults
showed in the code. An agent took an ssh connection that was lost without notice for a live supervisor. And it stopped after twice
`site_autonomy` without a supervisor even if it had a master, which ends a site a day after the master has moved to a host without ssh access to it.

## Options

The first two were rejected on paper, and not built.

| Option | Why not, or why |
|---|---|
| A tree: the job's supervisor talks only to one supervisor per site, which holds the ssh connections | It would also divide the connections of 12,000 hosts. But every job would need ssh between the hosts of a site, which release 0.4.0 does not, and the status would depend on an election. |
| A standby of the same kind on each gateway host, which connects to all agents once the first is silent | An agent has one connection, so two supervisors take it from each other; the holders' standbys already need a delay for that. Each outage would also open a connection to every host. |
| **Start only what is missing** | The gateways already know which agents are connected. A start is one short ssh command, and has no effect on an agent that runs, so two site supervisors may act at once and none is elected. Without faults it opens no connection. |

The process table and the connections therefore still grow with the hosts of the whole job.

## What the idempotent start does not solve

- **A supervisor that has missed the end** sees a site without agents, and would start it again, allocations included. Each agent now leaves a record of the end in its directory.
- **Two supervisors keep each other alive** if a restarted agent begins its timeout anew. It inherits the master's silence.
- **A `cancel` after a move** has no ssh to the other sites. The end of the launch travels through the gateways. A holder of the log ignores it, because a site
  may conclude the end from that of the ensemble while the master's program still runs its last steps.
- **A wrong first version** counted any message of any supervisor as supervision. A standby that reconnects to a gateway's agent every 2 s, to restore the
  votes, would have kept that site's supervisor idle. Only the active supervisor's heartbeats count.

## Shutdown

A shutdown and `kill PID` both send SIGTERM to `metacomm run`, and release 0.4.0 promises that the second stops the job. Only a shutdown also
signals the supervisor, a daemon. So the supervisor's signal decides, and the launcher waits 2 s for it.

## Drain

A drain first paused the site. But a paused site runs no context check, on which its last results may depend. A draining site now starts no unit, but runs checks.

## Measurements

`benchmarks/site_autonomy.py`: three emulated sites of 32 workers, units of 2 s, and the master's site down for the whole window of 90 s, without
`replica_sites`. Meanwhile one site renews its allocations of 60 s after a queue wait of 1 s, and one of the other's four hosts is down for 5 s. The machine was
heavily loaded, so these are rough.

| Busy share | Batch site | ssh site |
|---|---|---|
| The master's site is up (one run) | 97.6% | 97.9% |
| It is down (three runs) | 96.1%, 96.1%, 96.2% | 96.8%, 97.3%, 97.4% |

The scaled faults alone cost 2%. Why the outage costs the batch site another 1.3 s per renewal was not traced; a worker that exits may wait for the
spool's delay of 2 s.
