# Running workers in Slurm allocations

## Problem

Allocations expire several times in a run, and a node may fail in any of them. Neither may end the job or count as a
failed attempt. The launcher also needs each worker's exit status and, for MPI, its output, without connecting to
compute nodes.

## Options

The first two were rejected by reasoning and not built.

| Option | For | Against |
|---|---|---|
| `sbatch` with a script that runs `srun` | Conventional; outlives the submit host | The script runs on the first node, whose failure ends the allocation despite `--no-kill`. States and output need polling of `squeue` and of files. A lost launcher leaves a job in the queue. |
| One `srun --jobid` per node as the agent's relay | Reuses the ssh path unchanged | Hundreds of `srun` processes, each behind its own ssh connection to the submit host. |
| One `srun` that requests the allocation itself | No node is special. Its standard streams reach every task. Renewal is the ordinary restart of one process. | It must stay running on the submit host, and some sites limit jobs that are not batch jobs. |

The last was chosen. The gateways already need a host outside the allocation. Where `srun` is not allowed, a batch
script can run `metacomm worker`.

Slurm forwards task output in pieces of at most 1024 bytes, so tasks send their messages as short hexadecimal lines
with the task's index, which the agent reassembles. SIGTERM to `srun` kills its tasks at once, so a stop is sent over
standard input instead, and the workers drain.

## Measurements

Slurm 22.05 with three `slurmd` processes on one host, reached through a real sshd; 500 units of 1 s on 4 workers,
`--time=1` and `max_attempts = 1`. Slurm ended the first allocation at its time limit, and the run took 126 s against an
ideal 125 s. There were 500 executions, no re-issue and no failure, and the longest gap between unit starts was 1.0 s.
The queue was empty, so this shows no queue wait.

`tests/test_slurm_launcher.py` uses `scancel` in place of the time limit, which cannot be below a minute. It also sets
the allocation's first node down; the allocation goes on.

## Allocations that outlived their job

Slurm keeps a job whose `srun` was killed together with the child that `srun` forks to clean up, as when the submit host
fails. It was billed until its time limit, beside the job that replaced it.

| Option | Outcome |
|---|---|
| Record the job id, and cancel it later | The id of a pending job appears only in a message of `srun`, and an agent can die before it has stored it. |
| Cancel by a name that is unique to the run, before each request and when the agent ends | Chosen. It needs no state, and covers pending jobs. |
| A task releases the job when `srun` falls silent | Alone, it gives up a place in the queue for a short outage, although the workers could go on. |
| The same, once the task has no gateway or no work either | Chosen, for a submit host that never returns. |

## A failure of the submit host at any instant

The test of a failed submit host once left its allocation behind, and `slurmctld` had logged no request to end it. The
guesses were that `srun` had died before any task ran, or that a task had exited on SIGTERM. Both leak, but the test had
waited for three workers, so neither was the cause. Sweeps of the instant of the kill, with Slurm 22.05.8 and its source:

| Instant | Leaks | Cause |
|---|---|---|
| While the job is pending | Not swept | `slurmctld` ends a job whose `srun` it cannot reach with the grant (`src/slurmctld/agent.c`). |
| 0 to 0.4 s after the grant | 4 of 10, from 0.01 to 0.12 s | `slurmstepd` starts no task if it cannot connect to `srun`; or the next row. |
| Workers run; the child of `srun` dies 0.5 to 20 ms after the other processes | 1 of 10, at 1.5 ms | That child (`_shepherd_spawn`) kills the step with one request, and ends the job with a second. |
| Workers run; children die before their parents | 0 of 10 | |
| Workers drain on SIGTERM, and `srun` is dead | Always | A task assumed that Slurm or `srun` was ending the job. |

The third row was the test's failure. It stopped every process and then killed them, parents first, but the kernel
continues a stopped process group once that is orphaned. A host that fails does not do that, and the test now kills
children first. The last row is fixed: a task without work exits only after a heartbeat of `srun`, and otherwise
releases the allocation. That delays the next request by up to one heartbeat.

The second and third rows remain, if every process on the submit host dies within them. No process of the job exists
anywhere then, so only Slurm can act:

| Option | Outcome |
|---|---|
| `sbatch` holds the allocation, and `srun --jobid` starts the tasks | Has no such instant. Tried with `--no-kill`: setting the first node down ended the whole job, which then waits in the queue again. Node failures are far likelier than a failure of one host within 0.1 s. Users' `srun` options would also have to suit `sbatch`. |
| A small batch job that starts later, unless it is cancelled, and runs `scancel` | Tried by hand. It stays pending without a free processor, and counts against the user's job limits. |
| `InactiveLimit` | Does exactly this, but only an administrator can set it, and it is off by default. |

## When to request and release an allocation

An allocation was renewed whenever it ended, also for a paused job, and only then. So idle nodes were billed, and each
renewal waited in the queue with no worker running.

The master counts the units that a site could start, and the supervisor passes that to the agent with the allocations.
The gateways could have told it, but then an outage would need a rule of its own. Now silence simply releases nothing.

| Option for the successor | Outcome |
|---|---|
| `--dependency=singleton` or `--begin` | Not built. By default a job gains no priority with age until it is eligible. |
| Request it at once, and let it wait | It may start hours early, and double the nodes in use. |
| Request it one queue wait before the limit, or when the first worker has no unit that fits | Chosen. If it starts early, the predecessor drains. Both use the same ranks, as two incarnations. |

Slurm 22.05.8 on one loaded machine, release 0.2.0 against this design, three runs each unless noted:

| Change | Scenario | Before | After |
|---|---|---|---|
| Release | Five members of 60 s in two allocations of two workers, `idle_timeout = "10s"` | 241 to 242 node-seconds | 192 in two runs; a third was refused at its start, probably for a port in use |
| Early successor | 110 members of 4 s on two workers, `--time=1`, and a queue wait of 20 s by `--begin` | 310 to 311 s | 248 to 250 s, for the same 224 node-seconds |

The release gains nothing when the last member is late against its prediction: its copies keep the other allocation busy.

With allocations of 20 s that are renewed as soon as their command exits, 256 members of 12 s on four hosts of 8 workers
take these times. The hosts start 5 s apart, and the work alone takes 96 s.

| System | Seconds | Repeated work |
|---|---|---|
| metacomm with `--time-limit` | 113.1 to 113.5 | 0 |
| metacomm 0.2.0 | 172.1 | 58% |
| Work Queue 7.16 with `--wall-time` and each task's minimum time | 199 to 224 | 0 |
| The same with `--idle-timeout 1 --single-shot` | 199 to 204 | 0 |
| TaskVine | 222 to 236 | 65% to 71% |

Work Queue starts no task that does not fit, but its worker stays until the limit. Its idle timeout was meant to end it
earlier, and did not; the cause was not found.

## Members that call srun

Since Slurm 20.11 a step waits for processors that another step holds, so a member's `srun` waited for ever. With
`SLURM_OVERLAP=1` alone nothing would keep the step on the member's node. No variable stands for `--nodelist`, but
`SLURM_HOSTFILE` has the same effect.

`OOMKillStep` would end all workers for one member. `srun` takes `--oom-kill-step=0` only in recent versions, so the
agent sets `SLURM_OOM_KILL_STEP=0`, which older ones ignore. The manual page calls it `SLURM_OOMKILLSTEP`, but
`src/srun/opt.c` reads the former. This was read in the source and not run: the tests' Slurm is 22.05.

## The loss of ssh

An agent without a supervisor ended 30 s after its ranks had. Workers under `srun` are not its processes, so on a submit host that
was true at once, and a cut released the allocation. Its shares must now have ended too, or a gateway must have announced the end,
for which the agent connects to its site's gateways. `*_site_stops_when_all_packets_are_lost` cover each launcher.
