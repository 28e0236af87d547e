# Replacing gateways and agents, and spreading the end of a run

## Problem

Whole-host faults showed three roles that nobody replaced or informed.

- A site of five hosts lost its two gateway hosts in turn, and saved nothing in the state `running`.
- After a takeover, two voters rebooted together. Only the master's supervisor restarted agents, and no master could be
  elected without those agents.
- After a run with 20,400 workers, 27 of 38 checked hosts kept running. The end reached only workers, and a worker that was
  restarting found no gateway any more.

## Gateways

The first two were rejected on paper.

| Option | Verdict |
|---|---|
| The supervisor moves gateway G to another host | Needs ssh from whichever host leads, so it fails at manual sites and during a cut. A host that was only cut off returns as a second gateway G, with the same identity on every link. |
| A gateway on every host | Each link has sessions between all pairs of gateways, and each host a connection to each. |
| Spare gateways with indexes of their own, started by their own agents | Chosen. No identity is shared, and a needless start costs one process. |

Spare k starts when fewer than the regular number of earlier gateways have answered its agent for k times 0.58
`reissue_timeout`, so one loss starts one spare. It is never stopped, because its spool may hold results. While all regular
gateways answer, a client dials a spare every 15 to 30 s instead of five times a second. Work is spread by the number of
regular gateways: by the number of all five, four fifths of the workers would have chosen gateway 0.

At first `gateway_hosts`, `address` and Slurm turned the spares off, on the guess that other hosts may lack a route to the other
sites. But such a spare still keeps its site computing into its spool, and costs nothing until it is needed. Only
`public_addresses` turns them off now, because other sites would dial private names. The nodes of an allocation have no
fixed addresses, so a Slurm site uses its submit host and `replica_hosts`.

## Agents

A standby supervisor that has heard no master for 3 s connects to the other holders' agents, which starts them. Several
standbys may do so at once, and an agent keeps one connection, so each waits 2 s after it loses one. SIGTERM to the
supervisor of a replica's host used to stop the job everywhere; the histories found that a shutdown of that host did the
same. It now stops only that host, and `cancel` sends SIGINT.

A former master's host that returned after the end restarted every agent, and the restarted origin began a master that
waited for ever: 6 of 10 trials with a cut over the end, and 0 of 12 after three changes. Without a committing master, a
supervisor starts only silent holders. A restarted holder remembers the outcome. An agent that knows it stops by itself.

## The end

Gateways tell agents, whose connections outlive their workers. A host that was away has nobody left to ask. Two ways to
keep somebody were rejected: gateways that wait for absent hosts delay every run that has lost a host for good, and a
process that stays behind holds the ports of the next run. Such a host gives up after 20 times `reissue_timeout` without a
gateway. A spare counts only while it reaches the master, because such a host starts its own. (Counting a spare that had ever reached
one kept a cut-off master's host alive.) A host with a regular gateway cannot tell the end from
a cut of its site, and waits for twice `site_autonomy`.

With 19,800 workers on 23 machines of 8 cores, started manually, every `metacomm node` exited within 2 s of the master's
(one run, without worker deaths).

## Rank 0 under `[mpi_reissue]`

A gateway that was cut off for 5 s heard its own worker, so it did not think itself isolated. It declared rank 0 dead,
and that verdict spread after the cut. Majorities of hosts or of ranks were considered, but a site with one worker host
defeats both: from there, a cut and the loss of rank 0 look alike. The verdict only ended the job, so it was removed.

## Stalls

One timer for "nothing saved" cannot serve units of half an hour: it either reports a site without workers after five hours,
or calls a job stalled whose workers have just returned. So time without a running unit and time with one are counted apart.
Until a unit has ended, the longest attempt so far stands for the duration, so a long first unit is no stall, and one that is lost
ten times is.

At 16a09e9, all 504 host-fault histories of the seeds 10,000 to 10,503 pass. The seeds 20,000 to 20,503 then found two faults:

- With manual start, two rebooted voters had no run until a master connected, and no master was elected without them.
  A replica now also takes the run from a gateway.
- A host was lost between two stages of its context's check. The round's end waited for 76 s, since the site's recent
  unit time was that of a 7 s straggler, and `status` showed only `running`. It now names the wait. A shorter timeout
  was rejected, because it would leave contexts unchecked that have shown a difference.
