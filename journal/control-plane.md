# Should steering, liveness and the end of a run be in the log?

## Problem

A check with whole-host faults found 14 violations in 33 of 171 ensemble histories. The log's consensus held, and it was
simulated. Nearly every fault lay in what stood around it and ran only in real processes: an election by process
heartbeats, a `control.json` merged by wall-clock time, and an end that was announced before the program had exited.

## Options

These were compared by reasoning, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| How does a command reach the master? | The command dials the master. A login node may share the file system and not reach the ports, and a stopped job needs a queue anyway. Agents forward it: that is a second protocol outside the log's simulator. | A queue beside each log, which the replica sends on the replication connection. Running and stopped jobs share the path. |
| What if it is not committed in time? | It stays queued, with a warning. It could then undo a command that another holder confirms later. | It is withdrawn, and the command fails. |
| Who decides on the master? | The replica processes, as in Raft. A holder has no replica while its program loads data, so a slow start would look like a death. | The agents, with pre-votes and the log's epochs. So the holders' own connection remains; it also carries files. |
| What shows that a master lives? | Rules for a hung disk, a full disk and a one-way cut. | A commit. An idle master adds 32 bytes every 2.2 s by default, which is 1.3 MB a day. |
| A slow start | Several masters start side by side, and the first to commit wins. Each takes a replica away, so two of them can lack a quorum for ever. | The earlier one is killed, and the time doubles. |
| Who commits the exit status? | `on_exit` in the master. It misses wrapper scripts, `_exit` and signals. | The agent, in an epoch of its own. |
| Two empty voters | Always `recover`. A purge of scratch space between two runs is ordinary. | A marker says that the job was stopped at this holder. It counts only if every spare answers too, because a rollback can bring an old marker back. |
| Digests of files | Commit the digest, and then copy the file. After the loss of the master's host, no holder might be eligible. | The master's agent commits it once a majority has the file. |

## The simulator

A fourth of the job simulator's seeds now have takeover. Each old fault was put back as a seeded bug:

| Seeded bug | First seed | Violation |
|---|---|---|
| Empty disks outvote the spares | 21 | A holder lacks a commit |
| A holder whose files were removed keeps its vote | 45 | Three intact voters never return |
| A command is confirmed before its commit | 369 | A confirmed command is lost |
| A command on a follower stays there | 1 | No commit |
| A master is live while its process exists | 65 | No commit after the last fault |
| A starting master never times out | 37 | The job does not end |
| The time for a start does not grow | 25 | No master |
| Two masters both keep starting | 29 | No master |
| The run ends when `mc_run_ensemble` returns | 1 | The program never exits |
| A holder that is behind answers as current | 5 | It lacks a commit |

Two of these were found late or not at all by independent faults. The first needs spares that stay silent beyond the
timeout, and the third needs a command on a host that has just failed, so both are compound faults now.

The simulator also found these faults of the new design:

| Finding | Fix |
|---|---|
| A holder whose files were removed called itself current for one more timeout. | A log that shrinks is not current. |
| A master that was cut off after `mc_run_ensemble` called itself current while its successor served. | It commits nothing then, so it needs a voter that still follows it. |
| After a pause, a holder took the master's last queued report for a new one. | It ignores reports for their lifetime after a pause. |
| The first master of a run had started with an empty disk, and went on counting as empty. 59 of at most 20,000 seeds of the log's simulator stalled. | Its first commit ends that. |
| In one more seed, a master with a damaged log fetched a replica's uncommitted tail over its own saved records. Release 0.2.0 has that code too. | It takes records only as far as the source agrees with the latest log. |
| In the log's simulator, one emptied disk blocked a restart of the voting, because it was the only previous voter. | Previous voters that must all agree are no quorum by themselves. |

Of the job simulator's seeds 1,000,000 to 1,100,199, all 25,050 with takeover pass, and so do 20,000 seeds of the log's
simulator. Three others failed, because a unit ran more than 25 times:

- In 1048710, the master's commits were delayed. A unit stays leased until its outcome is durable, so the planner copied it
  to another site, whose refusal was ignored because the unit had an outcome, and copied it again: 152 executions. Such units
  are no longer copied, and 1069907 then passed too.
- In 1097447 a crashing unit ran 26 times. It passes since a change of the planner, and then shows that `retry` gives the unit new
  attempts four times, which the limit of 25 does not allow for.

About one seed in 100,000 ended in a segmentation fault that it did not repeat. With glibc's `perturb` tunable, most seeds did:
while the simulated world was destroyed, a gateway's tunnel sent its last frame to a process that was gone. The simulator's
test now sets that tunable. At 74665af, all 100,224 seeds from 1,000,000 pass.

## The master in the simulator

The simulator first had a master of its own around `MasterNode`, with its own steering, retries and end. It never restarted
for a retry, never replayed outcomes, and had no revisions.

| Option | Verdict |
|---|---|
| Share only the small decisions, as functions | The order of the start and the restarts would stay modelled, and those are where faults hide. |
| Interfaces for the guard's file checks and contexts | Three more interfaces with one product implementation each. |
| `MasterCore`, with a `MasterHost` of a file system, a scheduler and a clock | Chosen. The guard needs no seam: a program with a custom fingerprint and no files makes it touch nothing else. |

The callback thread is a step that follows each event. Five more seeded bugs lie in this code: a retry without a restart, a
retry that keeps dependent units, restored units without a replay, old results in a new revision, and `--recompute` without
effect. The bound of 25 executions now starts again when a generation gives a unit new attempts, and holds under takeover too.

The first 20,160 seeds on this code found one fault, in seeds 2006981 and 2007853. A master read its log just after the files
were removed, and ended the run for corruption. It now treats that as a disk error, so that another holder takes over.
The next 40,000 found three more:

| Seed | Fault | Now |
|---|---|---|
| 2112013 | A master that had lost its log took the empty log for the one to catch up with, and later called a partial copy current. | An empty log is no target. |
| 2124741 | An agent that had been frozen took a commit from before the pause for a new one, and called its copy current. | Only a commit after the pause counts. |
| 2114373, 2137729 | The origin's log was damaged from its start, two replicas were empty, and the voters were away. The run ended with the advice to `recover`. | The master waits for every holder. |

## A refusal after a takeover

A replica's host can have another version of the program or of an input file. Its refusal counted as a failed start, so
the holders took turns for ever, in the state `starting`. Ending at the first refusal would stop a job that the next holder
can run. Ending at a holder's second one took over 30 s, because a failed holder waits that long. So a holder reports that it was
refused, and the last one that could try ends the run: the case with two such hosts ends after 7 s instead of never.

## A unit that ran three times

Seeds 5910328 and 6010044 of release 0.2.0 failed with no known cause. In both, the site of the original is cut, and then
the site of the copy, for 4 to 9 s. When its link heals, the channel first delivers a report from the beginning of the cut.
The master takes the site for responsive, and ages that report's executions up to the present. The copy then looks hung,
and a third execution is leased in the same instant, just before the next reports show that the copy has long ended.

## 100,000 seeds and 1,000 histories

At ae56b4e, all 38 seeded bugs are detected, and 100,315 of the 100,320 seeds from 3,000,000 pass. No failure loses a result.

| Seed | Cause | State |
|---|---|---|
| 3074435 | The check took a handler that can add no unit for one that adds units. | The check is corrected. |
| 3058800, 3094060 | The deadline for a re-issue allows for one death. Other workers were killed within 0.4 s. | Open, in the check |
| 3053278 | A valid unit succeeded 25 times in 1.2 s, among 65 crashes of other units. Probably each result died with its worker. | Open: wasted executions |
| 3015465 | A master that was cut off and replaced called its copy current while it committed a cancellation. | Corrected: it took the heartbeats of that attempt for commits. |

Of the host-fault histories from 30,000, 499 of 504 pass there. At e3352ce, 503 of the 504 from 31,000 pass.

| History | Cause | State |
|---|---|---|
| 30097, 30262 | The harness listed a directory that was being removed. | Corrected |
| 30428 | The master was cut off at the end, so the origin exited without its results, as documented. | The check is corrected. |
| 30085 | Saved results were computed again after two changes of master. This matches the fault that e3352ce corrects. | Not seen since |
| 30229 | Under `[mpi_reissue]`, a host's files were removed while its rank restarted. `MPI_Init` failed, which ended the job. | Open |
| 31488 | Both gateways of the only site had rebooted, and then the dispatcher's disk hung. After 3 s every worker stopped, and the job was `stalled` for the remaining 60 s. | A direct test reproduced such a stall: reads of the recovered inputs waited behind a blocked sync. The gateway now drops them after 20 s. |

## A gateway's disk that hangs

| Option | Verdict |
|---|---|
| The gateway exits | Not built. A site with one gateway, which otherwise works without its disk, would stop. |
| The dispatcher resigns | Not built. The election prefers the latest term, so it would need a new rule. |
| Treat the inputs on disk as damaged after 20 s | Chosen, only while the master can send them again. A job of 400 units stalled for that time, and then completed with the disk still hung. |
