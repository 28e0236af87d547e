# Who becomes the master when its host is lost?

## Problem

Two replicas had every saved result, but a job still ended with the master's host: nobody started the program elsewhere,
and the supervisor died too. The program is the user's, so it cannot stand by: it may read inputs for minutes, or
truncate its own output files, before it calls the library.

## Options

These were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where does the election run? | In the master and replica processes. A holder then has no process while the program starts, so a slow start looks like a death, and nobody is left to pass on the exit status. | In the agents, on a port of their own. The log admits one master whatever they decide, so they need no terms or durable votes. |
| Which copy does the new master write? | A fourth one, with three replicas that never change their role. It costs a copy and a hop. | Its host's. The agent kills the replica and starts the program on the same directory. |
| Where is the operator's state? | In the log. `table.bin` is read before the log is opened, status files change five times a second, and a command on a follower cannot append. | Files that the agents mirror; of two `control.json`, the later edit wins. Applied retries and revisions are in the log, since they must agree with it. A steering command waits until each holder that answers has sent the edit back. One copy would outlive the host, but a command on the third host could overwrite it. |
| Who supervises? | Three supervisors with connections to every agent: three times the ssh logins. | One in each holder's directory, of which the master's is active. `run`, `status` and `cancel` then work there unchanged. |
| When does a spare run? | Only once it is needed. Every rule for that had a case in which a start waited for a spare that waited for a master. | Always, with an empty log, and not in the list of processes. |

## Measurements

The flood ensemble with 640 workers on 12 virtual machines, three sites, 20 Mb/s and 80 ms, `reissue_timeout = "5s"`,
built with `-O1`. The gap is between two changes of a follower's commit file. Each row is one run.

| Faults | Gaps | Makespan | Duplicates |
|---|---|---|---|
| The master's machine destroyed at 28 s, and its successor's at 72 s | 3.12 s, 3.13 s | 303.1 s, for a limit of 300 s | 75 of 96,000 |
| Cut off for 20 s; then the successor frozen for 15 s, so that the origin took over again | 3.25 s, 3.32 s | 82.6 s, for 80 s | 462 of 25,600 |

Of each gap, 2.9 s is the timeout. No worker died.

## What went wrong

| Finding | Fix |
|---|---|
| The elected holder never started the program. To the restart policy, it was a master that had exited without calling the library. | A change of role goes through the policy as a replica's restart. |
| Where takeover was off, the agent no longer carried a holder's memory to its next process, so a restarted master waited for both replicas. An existing test showed it. | The record is read back after every exit. |
| A later `metacomm run` used to end the earlier one by fencing its master. That master now became a follower, and its supervisor kept taking the agents back. | A holder that hears a later session announces the end of its own. |
| An origin that returned just before the end reported success with a part of the results. | The master waits for an origin whose agent it hears. One that still lacks results ends with status 3. |
| A mock ssh makes the standby supervisors descendants of the active one, which killed them before they had recorded the outcome. | Supervisors are spared when orphans are killed. |
| A Python script that was repeated on an empty disk with other inputs replaced the master's call, and got the results of the old inputs. | The master's calls win, and reach the origin before the log does. The script compares a replaced call again. |
| A holder without the files of `--input` counted as available, and as the master would have waited ten minutes for them. | Each holder computes the files' stamps, for at most 1% of the time while they match. A sample of rows would miss a partial copy. |
| A file of `--input` that was edited as the origin died prevented the takeover: the holders, which share the originals, wanted a copy from the dead master. One that had been elected stopped at that file, even if its member was saved. | A holder remembers that it has seen the originals, and a master fails only the member of a modified file. Copying the inputs to every holder would triple them on a shared file system, and leave the gap open during the copy and where space is short. |
| `status` of a superseded output directory showed the counts of its successor, through the replicas' links in `/tmp`. | The links move with the origin, and a superseded directory stands for itself. |
| A worker was restarted after a takeover, in 1 of 10 provoked runs. The new master knew no duration and assumed 6.9 s for units of 20 ms, so the dispatcher ended a losing copy that was 8 ms old. | A losing copy must itself have run for half of the restart time. |
| If only the master's process was frozen, its holder waited for it to be fenced, and never followed. | The agent kills it once a master with a later epoch serves. |
| `retry` in one holder's directory was lost by `--adopt`: the master finished before its agent had merged the other copies. | A resuming master waits for them. Edits of a stopped job go from the output directory to the replicas over ssh. A replica refuses them, since the next run need not hear it. |
| Large shared inputs and the files of `--input` were only on the master's host. | Holders fetch them in pieces of 1 MiB. The mirror of small files holds each one in memory, so it could not carry them. |
| A death was counted twice, or not at all (5 of 12 provoked runs), when the dispatcher was paused. | The count and the ids of ended workers are mirrored, and a successor replays the deaths that it saw. Deduplication in the master would not outlive the master. |

## Size of the log

On one machine at a load of 55, with a frozen origin and `reissue_timeout = "5s"`, the first result was saved again after
3.17 s with a log of 5 GB and a `handle_result`, and after 3.28 s with a table of 2 million rows. The rate was steady
while the new master checked and replayed the log. It reads at most 128 MiB, those after the checkpoint, before it serves.

## Retry requests across a partition

The log first recorded only the highest applied request id. In a fault history, the origin and a spare were cut off and
confirmed a retry to each other. The new master applied a later request, and so skipped the earlier one after the merge:
33 units kept their results. A master now looks each id up in the generation records, which it has in memory anyway, and
a confirmation needs a majority of the voters. Either change alone is too little: an unconfirmed request would still be
dropped, or the majority could end the job without a confirmed one.
