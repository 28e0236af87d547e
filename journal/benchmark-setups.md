# The set-up of each benchmark, and the tuning of its peers

A ratio to a peer means little unless the peer is tuned as its expert would tune it, so this file records what each one got. [docs/benchmarks.md](../docs/benchmarks.md) has the
common method, and [benchmark-method.md](benchmark-method.md) the reasons for it.

## Many machines

Start the job with [`metacomm node` and `worker`](../docs/manual-starts.md), and this program on every machine:

```sh
build/bin/ensemble_workload kind=mixed,units=190000,seconds=20,sigma=0.2,traces_saves=1,trace=/tmp/trace
```

Afterwards, copy each machine's trace into one directory, under a name of its own. The clocks must agree.

```sh
python3 -m benchmarks.suite.trace_figures traces --timeline 10 --period none,UNIX_TIME,20 --period cut,UNIX_TIME,60
```

## Peers

| `--peers` | System | Tuning |
|---|---|---|
| `tcp` (default) | Hand-written master-worker, one connection per worker | Prefetch, batches, zstd per result |
| `mpi` | The same on Open MPI over TCP | The same |
| `dask` | Dask distributed, 10 threads per worker | The same, with a client and a window per site, and direct gathers |
| `workqueue` | Work Queue, 10 cores per worker | The same, with a foreman per site, and results on standard output |

The peers run without faults, encryption or conversion. They group-commit the replies as they arrive, still
compressed. Each scenario lists the best known settings first; `--tune-peers` also runs the others. Dask and Work
Queue come from conda-forge:

```sh
micromamba create -y -p "$PWD/build/peers" -c conda-forge ndcctools dask-core distributed
cmake -B build -DMETACOMM_PEER_PREFIX="$PWD/build/peers" && cmake --build build
sudo /usr/bin/python3 -m benchmarks.suite link-mixed --peers tcp,mpi,dask,workqueue --peer-prefix build/peers
```

## Random shapes

`python3 -m benchmarks.shapes` runs those shapes of the [sweep](../docs/internals/scheduling.md#tests) whose bound is 20 to 40 s
and that move at most 2 GB, on real processes and emulated links, without their faults. It checks every input and
result, and prints each shape's share of its bound. `--prefix` measures another installation.

## Studies

```sh
/usr/bin/python3 -m benchmarks.studies selection resources groups grids --seeds 1 2 3      # half an hour
```

| Study | Stages |
|---|---|
| `selection` | 4 spin-ups, 1,200 events, the 3 highest of each year, and their losses; maps of the largest annual depths |
| `resources` | 300 events, 2D members from one core to four nodes, a GPU stage at one site, and a conditional stage |
| `groups` | 1,000 members in groups of 10 that are reduced to sums. One site is erased at half time, and never returns. |
| `grids` | 1,600 grids and their summary, without faults or time limits. The remote sites write 20 times what their links carry. |

Three sites have 4 hosts of 4 cores each, and take 1, 1.25 and 1.5 times as long. Their allocations last 45 s, and their stores together hold
a third of the output. Each site loses a host for 15 s, and one is cut off for 12 s. `reissue_timeout` is 10 s. Members sleep for lognormal
times of at most 16 s at the fastest site, and hash their inputs. Every value and status, and the maps, must equal NumPy's.

`python3 -m benchmarks.studies.replayed_grids study GRID.npy...` replays recorded depth grids at two remote sites, and checks their maps. With `table`, it sends them to
the master and runs `summarize`; `--prefix` selects a release. `build/bin/fold_benchmark` measures the folds on one core.

Each run prints a line of JSON. `share_of_schedule` compares it with a list schedule that knows every duration and fault, transfers nothing, and
needs no time for summaries. `core_time_shares` divides the time of the cores that this schedule's faults and queue waits leave.
`--without faults allocations store-limits` removes any of these, to show what it costs. A member's duration is a cell of its row, so the planner can learn it exactly;
`--without predictors` hides it. `--simulator build/bin/simulate_study` runs a study in seconds on a simulated clock, without checking results. `--scale` multiplies the rows, and `--directory`
keeps each run with its trace and samples of its status.

### Against TaskVine and Dask

```sh
micromamba create -y -p "$PWD/build/peers" -c conda-forge "python>=3.11" ndcctools dask-core distributed numpy zstandard
sudo /usr/bin/python3 -m benchmarks.studies.peers selection --peer-prefix build/peers     # or grids; 15 minutes
PATH="$PWD/build/stage/bin:$PWD/build/peers/bin:$PATH" python -m benchmarks.resource_peers random     # or fixed
```

The first runs a study with each system in turn on the packet-level link, with the same program, rows and site speeds, and checks every value and map.
No system has faults, time limits or store limits, because the peers keep their data in the workers. The peers have 4 workers of 4 cores at
each site, and metacomm has 16 workers on one host. The time ends when metacomm exits, or when a peer's driver has synced its results.

| Tuning | |
|---|---|
| Both peers | A hand-written driver assigns each member to a host, where two wait in advance. It orders them by stage, and then by their true durations. A year's floods share a site, and an idle site takes the losses of another. |
| Their reductions | A tree at each site, beside the members' cores. One summary leaves each site, in byte planes with zstd. |
| TaskVine | Temporary files, peer transfers, values on standard output, and no proportional resources |
| Dask | Grids in memory, values as events, zstd between sites, and no profiler or work stealing |
| `--systems taskvine-unplaced dask-unplaced` | The same priorities, but the system's own scheduler chooses the hosts, and one tree spans all sites |

`resource_peers` runs sleeping members at one site, and checks that all ran and no host was oversubscribed. `fixed` has 95 members of one core and 5 of four, on 16 cores.
`random` has 400 members of 1 to 16 cores and 1 to 32 GiB, with lognormal times, on 4 hosts of 16 cores and 32 GiB. A contender's suffix is its priority: none,
the share of a host, the true duration, or their product. TaskVine's time excludes the start of Python and its shutdown.

## Checkpoints and time limits

```sh
/usr/bin/python3 -m benchmarks.checkpoints deaths deaths-without long-members short-members     # 8 minutes
/usr/bin/python3 -m benchmarks.checkpoints lisflood --lisflood PATH                             # LISFLOOD-FP 5.9
```

`stepped_model.c` is the program. Its members sleep in 600 steps and trace each, with a checkpoint of 1 MB and `checkpoint_interval = "2s"`. An allocation is
a `metacomm worker --time-limit 20s` that gets SIGTERM at its limit, and is renewed as soon as it exits. The limit is the
members' total time divided by the workers.

## Transfers inside a site and on a fast link

```sh
sudo /usr/bin/python3 -m benchmarks.transfers shared-input shared-file small-files link-inputs link-results
sudo /usr/bin/python3 -m benchmarks.transfers checkpoints-neighbors checkpoints-store checkpoints-1gb
```

Each host is a network namespace with its own directory and a shaped interface. The link scenarios need `iperf3` and 5 GB below `TMPDIR`, and report the rate between
30% and 90% of the bytes. Several `--prefix` options are run alternately, `--repeat` times.

## The result log alone

`build/bin/log_benchmark DIR` measures ingest, a cold restart after a kill, peak memory, and a cold read in unit
order. It compares them with the better of direct and buffered sequential I/O on the same disk, and checks each
result's unit id and checksum. `DIR` must not exist, and is deleted afterwards.

```sh
build/bin/log_benchmark /tmp/log-benchmark --units 100000 --result-size 20000
build/bin/log_benchmark /tmp/log-benchmark --units 100000000 --result-size 16 --batch 100
```

`--step write` creates or extends a log and keeps it, and `--step read` verifies it. Builds for different
architectures can take turns on one directory.

`python3 -m benchmarks.log SCENARIO --prefix OLD NEW` runs whole jobs with each installation in turn, three times, and checks what it reads.

| Scenario | Measures |
|---|---|
| `grids`, `series` | 2 GB of flood depths of 20 MB, or of noise of 20 kB: the run, the log's size, a resume for one unit, one cell, one scalar field, all values, and the NetCDF export beside a copy and netCDF4 |
| `files` | `extract` of the same grids as files, beside a copy |
| `tiny-units` | 3 million trivial units, with and without `make_input` |
| `resume` | The time until a unit runs, if 10,000 earlier inputs take 1 ms each |

## MPI collectives

`python3 -m benchmarks.collectives` times Bcast, Allreduce and Gather with 48 ranks on the packet-level link, beside three
settings of Open MPI, and prints each one's limit. It needs root. `--ranks 16 16 16` changes the sizes of the sites.

## Python

```sh
make build-tests
micromamba create -y -p "$PWD/build/python" -c conda-forge python=3.13 landlab \
    dask-core distributed lz4 zstandard xarray netcdf4 scipy matplotlib-base pip
build/python/bin/python -m pip install build/stage/share/metacomm/python/*.whl
sudo build/python/bin/python -m benchmarks.python_client landlab --workers 30
sudo build/python/bin/python -m benchmarks.python_client trivial
build/python/bin/python -m benchmarks.python_client.summarize /tmp/summary    # needs 60 GB
```

The scenario `anuga` needs an environment with `python=3.12 anuga` instead. It computes its members once, keeps them in
`--directory`, and replays them, so that one machine can fill the packet-level links. Each command alternates the
systems three times and checks the results.

Dask has a process for each worker, a client and a window of tasks for each site, direct gathers, and neither profiler
nor queuing on the scheduler. For `anuga` it compresses each array with zstd -9, with a byte shuffle if that is smaller.
For `trivial` it has a task for each call, and its time excludes start-up. xarray runs with threads and with processes.

## Asynchronous calls

```sh
micromamba install -y -p "$PWD/build/python" -c conda-forge optuna
export PATH="$PWD/build/python/bin:$PATH"
python -m benchmarks.executor optimizer                # also latency, rate and optuna
python -m benchmarks.executor optimizer --system dask
python -m benchmarks.executor optimizer --config examples/flood_ensemble/demo_sites.toml --concurrent 96 --kill-interval 1
python -m benchmarks.executor.prefix --config examples/flood_ensemble/demo_sites.toml
```

The busy share counts the time in saved calls, from the first submission to the last. The figures for 640 workers use ten
times the workers of that file. `prefix` runs a table of equal members, samples the saved ids ten times after 50 unit times, and
then ends the run with `metacomm limit`.

## Table runs and export

`python3 -m benchmarks.tables SCENARIO` alternates the contenders three times and prints every run. The SWMM scenarios
need `--swmm-prefix`, a conda environment with `swmm-toolkit`, and compare every result with that of a plain run.

| Scenario | Measures |
|---|---|
| `overhead`, `swmm-local` | Members per second of `echo` and of SWMM on one host, against `xargs -P`. For `echo` also the CPU time of all processes. |
| `swmm-sites` | SWMM across three sites on the packet-level link, with and without kills, against Work Queue with zstd (`--peer-prefix`). One host cannot fill the links by computing; `--remote-only --workers 128 --replay-seconds 0.15` does so by replaying SWMM's outputs. |
| `real_models` | A module of its own: `python3 -m benchmarks.tables.real_models raven` or `modflow`. It compares the NetCDF export with serial runs. |
| `link_bound_raven` | A module of its own: Raven at one remote site, with each member's rainfall and two CSV outputs, against a TCP master-worker with `zstd -19` for each file. It compares every byte of their outputs. |
| `file_cost` | A module of its own: the processor time per member for staging and observing thousands of files or a large one, against `xargs` and TaskVine. |
| `grid_cost` | A module of its own: reading ASCII, GeoTIFF and NetCDF grids with `build/bin/output_reader`, against NumPy, GDAL and netCDF4. |
| `table-load` | Reading and checking two million rows. |
| `wide-table` | A run of 50 members with 20,633 parameters in a PEST template, and its NetCDF export. |
| `export` | NetCDF and CSV export from a cold log, against a copy of the log. |
