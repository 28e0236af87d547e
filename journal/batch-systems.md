# Pilot jobs for PBS, Grid Engine, HTCondor and LSF

## Problem

Only Slurm's allocations were renewed. Elsewhere the user wrote batch scripts, nothing resubmitted them, and a run on Grid Engine
stalled at 70%. The code for Slurm mixed its decisions with `fork` and the clock, so no test could cover a lost reply or an outage
in more than a few orders.

## How a job reaches its agent

| Option | Outcome |
|---|---|
| A blocking command for each system, as `srun` is: `qsub -I`, `qrsh`, `bsub -I` | Not built. They need an interactive queue, which many sites limit, and HTCondor's goes through ssh. |
| Jobs that run `metacomm worker` | Not built. The submit host would not learn whether a job is busy, MPI's output would stay on the node, and a requeued job would repeat its ranks. |
| A pilot that dials the agent, and gets its ranks in the reply | Chosen. It needs one more port. The script has neither the secret nor the model's command. |

Slurm keeps `srun`, for the reasons in [slurm-allocations.md](slurm-allocations.md). Both are drivers of one state machine.

## Which jobs exist

The first idea was to classify each system's error messages into refusals and outages. They differ between versions, and a site's
wrapper around `qsub` adds its own. The list of jobs answers the question without them: after a submission without an id, a
list that lacks the job shows a refusal, and a list that fails shows an outage. Every list also cancels the agent's jobs that belong
to no request, so a wrong conclusion costs one more request, and leaks nothing.

An evicted HTCondor job could keep its request, since it returns to the queue. It is removed instead, which gives one rule for every
system. In one test the next job then waited 19 s for its match; in the measurements below, about 3 s.

A review of the code found one fault that no test had: the ticket had the agent's id, so the pending job of a dead agent would have
read its successor's ticket, and taken the request with the same number. The id is now in the script.

## Variables

Grid Engine sets `QUEUE`, `JOB_NAME`, `REQUEST` and `NSLOTS`, and a prolog may set anything. Each new value would give a pilot
another context, and so a site check and no checkpoint.

| Option | Outcome |
|---|---|
| Ignore more names | Needed for the documented ones, but only inside a job of that system: a user's `QUEUE` may matter. It cannot cover a prolog. |
| The recorded environment, as under Slurm | It is a file in the site's directory, which a node of HTCondor may not see. |
| Only the agent's variables | It would silently drop those of `qsub -v` and of `command_prefix`. |
| The agent's, and for the rest those of the first pilot | Chosen. |

## Memory and GPUs

The submit host does not know a node's memory. A request for one member's memory is always possible, but leaves 31 of 32 cores idle.
A request for all cores may be 3 TB. So the request is for all cores, within the site's `memory`; without that key, each refusal halves
it. Halving alone went from 288 GiB to 144 and 72, past a member of 96 GiB that fits, so the bound now stops at each member's size.

Sized requests made a member fail as "fits no host" although the next allocation would have suited it. Tasks now report what can be
requested beside what they have.

## What the real systems showed

- Grid Engine signals only the job's process group, and workers lead their own. A suspension would stop the pilot, and leave its
  members running, so SIGUSR1 ends the pilot too.
- OpenPBS 23.06 built from its source, and ran on one host with PostgreSQL 15. `preflight`, a run through three limits of 10 s, an
  unknown queue and "Can Never Run" worked without a change. Its continued lines, messages and exit statuses are those of the
  stand-in. A task of `pbsdsh` has neither `PBS_NODEFILE` nor `USER`, so the first pilot passes each task its part.
- A job with several hosts has run only on the stand-ins. `pbsdsh` and `qrsh -inherit` were tried by hand, on one real host.

## Measurements

`tests/batch_systems/measure_utilization.py` runs one table at a Slurm, a Grid Engine and an HTCondor site, each with two jobs of two
cores, through three time limits and three evictions without warning. Members sleep for 4 to 12 s, and save a checkpoint each
second. The allocated time is from the systems' records, in whole seconds. Everything but the first execution of a member's steps
counts as idle or repeated, so the start of each member does too. Every result was exact. The machine had a load of 40 to 160 on 32
cores, and the build was at -O1.

| Limit | Seed | Members | Idle | Repeated | Sum at Slurm, Grid Engine, HTCondor |
|---|---|---|---|---|---|
| 2 min | 1 | 593 | 3.26% | 0.19% | 3.74%, 3.24%, 3.36% |
| 2 min | 2 | 584 | 2.66% | 0.11% | 3.33%, 1.98%, 2.97% |
| 5 min | 5 | 1493 | 1.35% | 0.05% | 1.54%, 1.09%, 1.57% |

The loss is about 3 s for each job, whatever its limit. In the second run, half of it was a worker that waited for its
neighbour's last member at the limit. Ending the members at their final checkpoint would remove that, but it is under 0.01% of a job of 12 hours.

## Requeued jobs under Grid Engine

If a job is requeued just after its start, Grid Engine may list it as running again within seconds, and never end its first pilot. That happened in 4 of 12
trials. The tracker ignored the pending state, since a list may precede the start by 10 s. The letter `R` in the state is certain, so it now
ends the request at once: 12 of 12 jobs were replaced.
