# Supplying each site with leases

## Problem

In one of three [full-size runs](where-the-time-goes.md), the largest site ran out of leases on an idle link, and one re-issue took 72 s. On one machine, a `retry` of 60,000 scattered units
left a remote site 7% busy. There were two guesses: rare plans, and late reports.

## Options

Each was tried in `tests/scheduling`, with the production scheduler and dispatchers on a simulated clock.

| Problem | Option | Outcome |
|---|---|---|
| Plans are up to 500 ms apart, and each gave a site one lease of a sixteenth of its window | Keep the rest of a plan, and lease it as confirmations arrive | Not built. It needs a second validity check between plans, and loses the order of the classes. |
| | **Size a plan's leases by its interval:** four times what the path has carried in it, in leases of at most 4 MiB, and as much time of `make_input` | Chosen. It also serves the `ClassPlanner`, and plans that are frequent are as before. |
| A late report passed for a queue on the path | A floor of 256 kb/s | Not built. Legacy needs about three times that. |
| | **Subtract the time for which the site held its report, and count a lease as queued only if it is then 300 ms late** | Chosen. The two parts were not measured apart. |
| A retried or returned unit waited for the next step, a sixteenth of the site's advance | Lease what precedes the site's first queued unit | One batch for each round trip; replaced before it was measured. |
| | **Lease what precedes the units of its next response time** | Chosen |
| Each gateway visited each block of inputs four times a second, and scattered units have a block each | **Visit only the blocks of ended leases** | Chosen. It was 35% of the simulator's profile with 2 million scattered units, at one call a second. |

## What each gains

| Simulated | Before | After |
|---|---|---|
| 60,000 scattered units of 0.2 s and 2 kB: utilization of a remote site with 24 workers | 7% | Over 95% |
| The same with 2 ms of `make_input`; with inputs of 200 kB at 1 Gb/s | 7%; 3.5% | Over 95% |
| The lowest capacity estimated for a path of 2,500 kB/s, with 200 workers and reports up to 0.1 s late | 46 kB/s | None |
| The same with 6,000 workers and 0.25 s | 441 kB/s | 3,303 kB/s |
| The same with 200 workers and 1 s | 1.5 kB/s | 1.5 kB/s |

The false capacities changed no makespan by more than 1% there. On real processes, the scattered site started 1,878 to 2,424 units where it had started 170, for a capacity of 2,400.
Of 400 shapes of `shape_sweep`, the median stayed at 99.9%, the tenth percentile went from 88.3% to 88.1%, and those below 80% from 23 to 22.

`simulate_lab` has the lab's 640 hosts, allocations, host deaths, cut and a master's restart, but no gateway's loss, and no processor time. Each figure is one run.

| Share of work over capacity | Before | After |
|---|---|---|
| 2 million units, seed 0 | 96.9% | 97.3% |
| Seed 1, with reports up to 0.3 s late | 97.0% | Not run |
| 300,000 scattered units | 88.2% | 88.9% |
| A million scattered units, seed 2 | Not run | 94.7% |
| Legacy's lowest estimated capacity for inputs, at seed 0, sampled every 50 s | 108 kB/s | 2,732 kB/s |

The worst re-issue was 20.1 to 20.3 s in each, of which 20 s are the model's timeout. The start and the tail cost 27 to 42 s, so the short runs have lower shares.

## What is not shown

- **The simulator did not reproduce the idle site at full size.** The old code's estimate fell to 108 kB/s, just above the 100 kB/s that legacy needs, and the site stayed busy. That a lower one
  caused the run of 91% remains an inference.
- **Nor did it reproduce the 72 s.** Four causes of late re-issues are fixed, each with its case: [pauses of a gateway](bugs/faults/gateway_pauses_postpone_host_death.md), [long retries](bugs/faults/long_retries_block_unit_of_killed_worker.md),
  [long re-issues](bugs/faults/long_reissued_unit_blocks_short_ones.md), and [a failover](bugs/faults/gateway_failover_hides_time_limit.md). A unit that fits only a new allocation still waits for one.
- **A scattered retry at full size** has not run on machines. By reading, `InputSpool` writes one file for each range, which would be 290,000 at legacy, on the thread that also spools results.
  A plan with that many ranges was a quarter of the simulator's profile.
- Reports that the path itself delays by more than 300 ms still measure a false capacity.
