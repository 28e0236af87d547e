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
