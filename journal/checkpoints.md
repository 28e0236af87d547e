# Checkpoints of members

## Problem

A death discards everything since its member's start. In `benchmarks.checkpoints deaths-without`, a restart of a 60 s
member cost 19.5 s on average and 52 s at most, and a member longer than every allocation never ends. At 32 workers per
node a site has 9,600 members, so checkpoints of 100 MB every two minutes would be 8 GB/s. That is more than its gateways
can take, and they must go on passing results.

## Where a checkpoint goes

Only the last option was built; the others were rejected by reasoning.

| Option | Outcome |
|---|---|
| A shared file system | Not every site has one, and it gives no bound on the load. |
| Another worker's host | It scales with the hosts, but they all end with the allocation, which is the commonest loss. |
| The result path, in fragments | A host's workers share one connection, so results and heartbeats would queue behind 100 MB. Every byte would pass the gateway's event thread. |
| A connection per transfer, to a thread of the gateway | Chosen. The event thread does only the handshake and the lookup. |

The dispatcher could say which units have a checkpoint, but that knowledge would have to survive elections and restarts.
The worker asks every gateway instead, and only if the unit's code asks. A unit without checkpoints sends nothing.

## A quarter of the gateway

A token bucket needs the speed of the network and of the disk. `/sys/class/net` does not give the first on a virtual or
shaped link, and nothing gives the second. The transfer thread instead pauses three times as long as it has worked,
which bounds whichever is the bottleneck.

9,600 workers on 38 virtual machines of 8 cores, two gateways and a master of 4 cores each; 19,200 members of 25 to
50 s with results of 20 kB, and `checkpoint_interval = "15s"`, so that the demand is 64 GB/s:

| | Without checkpoints, one run | 100 MB each, two runs |
|---|---|---|
| From the first result to the last | 75.3 s | 75.1 s, 76.2 s |
| Results per second, from 10% to 80% | 284 | 295, 287 |
| A result's time to `handle_result`: median; 99th percentile; maximum | 18 ms; 55 ms; 98 ms | 44 ms; 534 ms; 2.0 s and 42 ms; 387 ms; 0.7 s |
| False deaths | 0 | 0 |
| Written by one gateway, whose disk syncs 175 MB/s | 0 | 31 to 37 MB/s |
| Processor time of the dispatcher's event thread in 100 s | 33 s | 43 s, 44 s |

Throughput was unchanged, but latency was not. We suspected the gateway's event thread, which the refused workers cost
10 s. But 1,024 workers on four such hosts, a tenth of that load, had the same delay. The cause was on the workers' hosts:
each copied and checksummed 25 GB per interval, of which the gateways took a thousandth.

Grants from the gateway had been rejected, because a program may offer its state minutes after a grant. So the worker asks
instead, in the call that would copy the state, and waits one round trip inside the site. One run each:

| A result's delay: median; 99th percentile; maximum | 1,024 workers | 9,728 workers |
|---|---|---|
| Without checkpoints | 18; 35; 43 ms | 19; 57; 150 ms |
| Every due checkpoint is copied | 20; 399; 714 ms | The table above |
| Only with an upload slot | 16; 45; 128 ms | 20; 63; 151 ms |

A finished upload is also freed outside the worker's mutex now, in the runs of 1,024 workers too. That was not measured by itself.

The first version kept a refused checkpoint until a newer one replaced it, and so held two copies for a moment. That is
6.4 GB on a node of 32 workers. A checkpoint is now dropped after waiting for an interval, and none is due before that.

With the default `spool_size`, a gateway has room for about 40 checkpoints of 100 MB. A full store keeps replacing those
that it has, and refuses new units. Evicting in rotation would give every unit a checkpoint that is gone when it is needed.

## What each part gains

One machine of 32 cores under a load of 60 to 130; except for LISFLOOD-FP, members sleep.

| Change | Without | With |
|---|---|---|
| Checkpoints every 2 s: the cost of a death of a 60 s member | 19.5 s on average | 1.02, 1.15 and 1.19 s on average; 2.09 s at most |
| The final checkpoint: 60 s members in allocations of 20 s | Not measured; half an interval per allocation would be 5% | 98.4%, 98.5% and 99.0% of the limit; no step repeated |
| `--checkpoint` with LISFLOOD-FP 5.9: four members of about a minute, six kills, one run | 55.1 s discarded | 5.3 s discarded; depth grids identical to those without kills |

A program that has stored its final checkpoint exits at once. Otherwise it would hold its unit until Slurm's SIGKILL,
while the next allocation waits for it.

## When a member's file is complete

| Option | Outcome |
|---|---|
| inotify's `IN_CLOSE_WRITE` | It is also sent when the writer is killed, which is the case that matters. |
| Stopping the member at each `close` | The observer's filter cannot tell descriptors apart, so every `close` would cost a stop, and unobserved members would have no checkpoints. |
| A read lease | NFS and Lustre do not grant one. |
| Polling, with `/proc/PID/fd` between two reads of the file | Chosen. Modification times cannot replace the second read, because Lustre keeps only seconds. |

Polling cannot see that a writer was killed. Distrusting every file after any kill would lose the commonest final
checkpoint: Slurm's SIGTERM kills a script's `sleep`, and its trap then writes the file. So the observer lists the files
that a dying process has open, at one more stop per process, and only in runs with `--checkpoint`.

A pause of 20 ms was at first the only protection against a set of files of which the model has replaced one. A model
that computes between two files defeats that. The wait now follows from the files' own times. ANUGA adds a
restart file each time and appends to its output, so those times grew apart, and only its first checkpoint was stored in time. The
older files of such a series no longer count.

`--checkpoint-signal` goes only to processes that handle it. Sent to the process group, it kills the shell that waits for
the model, and the model with it. A signalled member is never saved from that attempt, even after Slurm's own warning:
a model that stops early with status 0 cannot be told from one that has finished.

## What a checkpoint depends on

The key first had only the unit, the generation, the revision and the input. That left a hole: an attempt reads an edited
file, saves a checkpoint and is killed; the file is restored; the next attempt continues, and no result shows the edit.
A checkpoint now lists the observed digests of its inputs. Programs and shared inputs were at first left out, because a change
of them was taken to start a revision. It does not while no saved result has used them: a stopped member then continued with the
new version, and saved 14 where the two versions give 10 and 20.

With the generation and the revision removed from the key, the history checker fails in four of four seeds.

## Wrong guesses

- The first run of LISFLOOD-FP gained nothing, with 48 s discarded against 55 s. The model tests its `checkpoint`
  interval only after each `massint`, which was the whole simulation.
- Its continued members then differed from undisturbed ones, by up to 1.1 m in a trial without metacomm. The restart file
  lacks the flows of the `acceleration` solver. A continued result would so have failed the check of a new context, and
  is no longer used as its reference.
- Admission seemed not to work for members of 12 s, although it did for 3 s. The worker took its own growing tick
  intervals for a suspension, and reported half of each duration.
- An audit stopped a run before any member was saved, and resumed it with another `SCALE`. The members continued, and saved
  1,411 where the two settings give 25 and 2,500. A continued result cannot be reproduced, so no context check finds that. A
  checkpoint now has the context of its worker. Paths that contain the Slurm job id are no part of a context, since each
  allocation would otherwise start its members again.
- Members of 100 s in Slurm allocations of a minute stalled in 2 of 3 runs, as too long for the site, although their checkpoints
  advanced. A checkpoint restarts an execution's age at the dispatcher, but the worker's report that it drains set the age back to
  that of the attempt. The scheduling model has no such report.

## Other environment variables

Should a checkpoint be continued when its worker's context differs?

| Option | Outcome |
|---|---|
| Always | The wrong 1,411 above. |
| Once the new context has passed its check | Not built. The check needs a result that was never continued, which a job of long members lacks. |
| Never; a context omits the batch system's variables, and paths with its job id | A prolog that sets any other variable for each job makes a long member start again in every allocation, for ever. |
| The same, but in metacomm's own allocations the submit host's environment and `--export` stand for the node's | Chosen. What differs between the two is the cluster's doing. A wrapper's variables are the user's, so a worker whose environment is not its task's keeps its own context. |
