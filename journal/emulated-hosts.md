# Emulated hosts and allocations

## Problem

A local site had one agent, no allocations and no hosts that could be lost. `testbed cut` left ssh up, which hid that a Slurm
site released its allocation 30 s after losing ssh. The tests that had whole hosts needed root or namespaces, so users could
not rehearse those faults.

## Options

| Option | Outcome |
|---|---|
| Network, mount and pid namespaces, as in `tests/history/hosts` | The most faithful, but clusters often forbid user namespaces. Not built. |
| A host is a variable that its processes inherit | Chosen. `GetHostName` reads it, so locks, caches and scratch directories differ between hosts as they really do. |
| Stand-ins named `srun`, `squeue` and `scancel` on `PATH` | Rejected: `PATH` would differ between sites, and a missed call would reach a real cluster. The stand-ins are subcommands, and the allocation manager and the tasks are the production code. |
| A controller process for the batch system | Not needed. A host belongs to whoever has locked its file, and `timeout` enforces the limit on each host, so that it also holds while the submit host is down. |
| Hooks in the launcher for the loss of its own host | Rejected for a parent process that repeats the command when the host returns, as a user would. The launcher has no test-only path. |

## What failed

- SIGSTOP to each process left 30 of a host's 32 workers alive. They are traced, and with the tracer stopped only the thread that
  takes the signal stops; the progress thread kept sending heartbeats. Each thread now gets its own signal.
- Takeover was off, because it inferred from the port numbers whether the holders' ports existed.
- A `Pool` waited for ever after a kill of the master's host without `duration`, also when started again: the script survives, but nothing
  copied results to its output directory. That host now returns once the job has computed the script's calls.

## Limits

The processes of a host that is down keep their memory. Disks do not lose unsynced writes. A rebooted host closes its
connections, whereas a real one resets them only when a packet arrives. All hosts share `/tmp`.
