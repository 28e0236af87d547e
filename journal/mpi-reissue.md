# Re-issue for unmodified MPI programs

The fillers, held answers and switches between replays that are described here were replaced by [logged outcomes](mpi-logged-replay.md).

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

## Wrong answers that a second reading found

| Program | What happened | Rule now |
|---|---|---|
| The stop message has a task's tag, and the worker answers it with its accumulated total | Status 0 with the total of the last process only | An answer that ends the loop is refused, unless all workers send the same one or the table has `stop_tags`. The first rule refused it only if it was unlike the worker's other answers, and missed a total with their tag and size. |
| It polls for its next task while it computes, and another message is pending | A filler was delivered, and the count of suppressed results took the real answer | Results are suppressed from the filler's consumption, and none is delivered during a task. |
| A filler has another number of results than the task had | The rest of the count swallowed a real result | All results of a filler are suppressed; nothing is counted. |
| A repeated answer is shorter than the first | The next answer was suppressed in its place | Refused. |
| Tasks of two messages and answers of three, with the default keys | The counts agreed in the middle of a task, and a new process took its second message for the first | A cut needs a result just before it. |
| It holds one task while it answers another with two messages | The counts agreed once, and the held task was lost | The first agreement over several tasks is not trusted. |
| It counts its tasks and asks for each | Its fillers came last, so one request too many was suppressed in place of an answer | That request stands for the next one. A request is never matched with an answer. |
| It probes for an abort message before each task | Each new process counted as idle, so a poison task ran without end | A process is idle only if rank 0 has no unanswered task for it. |

Two of these came from running random combinations of the test program's forms, tables and crashes.

## Who restarts a rank

The supervisor does not reach manual sites, and does not see the gateways' verdicts, so gateways ask agents directly. A moved rank
names its site in its endpoint, so routing stays static. The master's site comes first: every value that passes between rank 0
and a worker fits rank 0's ABI. At first it was the only choice, and a job whose master ran on a small login node then waited
for the lost site. Its gateways now pass such ranks to a third site. They cannot see the program's types, so they ask for a site
whose own workers exchange the same messages, and whose `long` is wide enough. Each host takes at most its own
number of workers or processors, or a Slurm requeue would start thousands of processes on a login node.

## Cost without faults

`benchmarks/transport/across_sites.py`, 64 workers at three sites with tasks of 0.1 s, three alternating runs on an idle
32-core machine: 5.71 to 5.72 s without the table, and 5.55 to 5.56 s with it. The timing starts after a barrier, which has
another shape with the table, so the difference is no gain. Tasks of microseconds were not measured.
