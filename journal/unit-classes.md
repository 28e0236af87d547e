# Cores, memory, GPUs and nodes for each unit

## Problem

A worker was a fixed slot, so 95 one-core and 5 four-core members took 69 s on 16 processors. Under Slurm's `OverMemoryKill`,
one large member ended each new allocation. docs/internals/resources.md has the design that replaced this.

## Decisions

Only the adopted design was built and measured. The alternatives were rejected by reasoning.

| Question | Adopted | Rejected |
|---|---|---|
| Leases | A second planner for units with a class, by resource-seconds | Weights in the `LeasePlanner`: one number per unit cannot say that a site's queue of GPU units leaves its cores idle, and jobs without classes would share the risk. |
| Memory classes | Exact sizes; a pass is paced by its work | Rounding to powers of two: nine members of 14 GiB would no longer fit 128 GiB. |
| Order at a site | The largest first, with two steps of aging | Id order: each large unit would drain a host. |
| The host's ledger | A locked file in `/dev/shm` | A file in the site's directory: on a file system without locks, two members would get one GPU. |
| Memory limit | Polling by the worker's progress thread, for commands and for units in the process alike | Polling by the reaper, which runs under the observer's filter. Control groups are seldom delegated in a batch job. |
| Nodes | The first worker invites workers that the dispatcher has set aside | Collecting the nodes' addresses first, which needs a state for a unit that no worker has. |

## Results

| | |
|---|---|
| The mix of 95 and 5, with members of 2 s and 1.7 s, on a loaded machine | 16.2 to 16.6 s, with launch. Its core-seconds fill 14.0 s, and a list schedule with the largest first takes 15.4 s. |
| 30 simulated mixes against a list schedule that knows the durations | Mean 92.4%, worst 75.9%. The seven mixes below 88% all have several sites. |

The planner divides a class by its count and mean duration, and ignores the predictions of single units. That is the likely
cause of the worst mixes, and has not been tested.

## What failed

- A standalone `srun --mem=400M` of Slurm 22.05 does not set `SLURM_MEM_PER_NODE`, so the host took the node's whole memory for
  its own, and 6 allocations ended in 90 s. The submitting agent now passes the size.
- MPICH's Hydra copies the launcher's variables to every rank, so all ranks had the first node's `METACOMM_HOST`, and would
  have had its GPUs. Members get `HYDRA_ENV=none`.
- The context service took every preview of inputs for its own request. Classes from `make_input` therefore stalled the job.
  The previews of durations had been lost in the same way; the scheduling model, which lacks that service, could not show it.

## The files of further nodes

Only the first node of a member was observed. With `levee.txt` read through `metacomm-rsh` alone, an edit between two launches gave
results of both versions, with status 0. A check also repeated a saved member whose second node had written its output file.

| Option | Outcome |
|---|---|
| Require `unobserved` with `--nodes` | Not built. Every MPI member would need a configuration file, and a list that nothing verifies. |
| Let each further node's worker observe, and send its report with the confirmation of the end | Chosen. That worker already has a tracer, and the rule for late files covers checkpoints without a further message. |
| Fence those nodes too | Not built. A token has one holder, so the nodes of one attempt would block each other. After the first side effect on a further node, the site is treated like an unobserved one with side effects. |

Under Grid Engine, two allocations on one machine had one name, so `metacomm-rsh` ran both commands in the first. Requiring different
machines would let a member wait for ever on a small cluster, so the second gets another name.
