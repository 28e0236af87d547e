# Re-issue for unmodified MPI programs

## Problem

A plain master-worker program ended at its first dead worker. Its source says nothing about tasks, so the runtime has to
find them in the stream of messages, from a declaration that a user can get wrong. A wrong guess gives a wrong answer with
status 0, which is worse than the crash.

## Where the log lives

These were compared by reasoning; only the last was built.

| Option | Why not, or cost |
|---|---|
| Checkpoint processes | Not portable between ABIs, and excluded by the design. |
| Each sender logs its own messages | Two workers that exchanged prologue messages and die together must regenerate each other's input, and a tree collective makes a restarted rank forward other ranks' data. |
| Log the engine's byte stream | Credits, offers and type indices belong to one process, and an answered task cannot be cut out. |
| Everything passes through rank 0 | Rank 0's death ends the job anyway, so its memory is the one place that needs no recovery. Collectives become flat. A flat broadcast would cross a link once per worker, so one worker per site forwards it, and rank 0 repeats it if that worker dies. |

## When a task is answered

| Rule | Fails for |
|---|---|
| The n-th result answers the n-th task | A two-message task that is declared as one: the replay starts in the middle of a task. |
| A worker that sends and then receives has finished | A worker that takes a second task before it answers the first. |
| Count matched receives | `MPI_Irecv` of the next task matches early, so the counts never agree. |
| Count the completions that the program has seen, and cut only where the counts agree | Nothing known gives a wrong answer. Too small a declaration replays everything. |

The worker reports its consumption with its next result, or at once if the previous task took 20 ms, so short tasks
cost no extra message and long ones are not repeated.

## Generations

The first plan kept the prologue, the latest broadcast and the task. A worker whose loop is "broadcast, then exactly m
tasks" then takes the task of generation k with the parameters of generation 0, silently. Two rules fix that. A task is
withheld until the program has consumed what preceded it. And if the program then asks for a task, it gets an answered
one again, with its results suppressed. The test forms `counted` and `generations counted` need both.

## Who restarts a rank

The supervisor does not reach manual sites, and does not see the gateways' verdicts, so gateways ask agents directly. Moving a
rank to any site would make routing dynamic. It moves only to the master's site, by one bit of its endpoint: every value that
passes between rank 0 and a worker fits rank 0's ABI, so no check of types is needed. Each host takes at most its own
number of workers or processors, or a Slurm requeue would start thousands of processes on a login node.

## Cost without faults

`benchmarks/transport/across_sites.py`, 64 workers at three sites with tasks of 0.1 s, three alternating runs on an idle
32-core machine: 5.71 to 5.72 s without the table, and 5.55 to 5.56 s with it. The timing starts after a barrier, which has
another shape with the table, so the difference is no gain. Tasks of microseconds were not measured.
