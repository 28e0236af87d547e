# Observing the files of units

## Problem

Release 0.2.0 guessed a unit's files from text: the words of commands and scripts, `ldd`, the strings of a Python function. A
computed path gave stale results with status 0, and units that wrote one file through a program gave up to 59 of 60 rows another
row's value. An edit of a file that nobody read was refused, and the path locks deadlocked a function with its own lock file
([experiment-identity.md](experiment-identity.md), [python-shared-files.md](python-shared-files.md)).

## How to see the files

| Option | Outcome |
|---|---|
| `LD_PRELOAD` | Prototype: 1.6 µs per open. It misses static and Go programs, qemu-user, `env -i` and glibc's own opens. |
| seccomp with ptrace | Prototype: 12 µs per open on one core, 100 µs across idle cores. Chosen. It cannot run setuid programs or other tracers. |
| The agent starts every rank under the tracer | Not built. It would see wrapper scripts, but the agent does not know whether a program is an MPI program, and a filter cannot be removed. |
| The library starts it in a constructor | Chosen: the symbol tables show whether the program calls `mc_run_ensemble`. |
| The reaper is the tracer | Not built. It saves a process, but every member would install the filter, and C and Python would need a second arrangement. |

The tracer first waited in `poll` for a `signalfd` and the rank's socket, which took seven system calls per stop. It now blocks
in `waitpid`, which takes four, and the rank announces a request with a signal. The gain of that alone was lost in the noise of a loaded host.

## How digests reach the log

| Option | Outcome |
|---|---|
| In the worker's fingerprint, as libraries are | Each new file is a round trip to the master, so a cut stops a site whose members read their own files. The record is also rewritten whole. |
| In the first batch that uses them | A later batch can overtake it through the other gateway, or outlive it. |
| In every batch until one is saved | Chosen. A list of 200 kB costs a link under 2 kB from the second time on, through one zstd stream. |

One flag bit for that in the link's batch header made the header of a small batch a byte longer above 2,048 workers, so it is among the rare details.

## Wrong guesses

- **A file that two units have open to read and write is a conflict.** Fortran opens every input and log like that, Pillow
  its pictures, and SQLite its database. An edit of a Fortran model's input would also look like the model's own write.
  So the thread is stepped until its first read and write.
- **A lock on the file protects it.** HDF5 locks what `to_netcdf` writes, and releases that before the file is read back. And
  SQLite reads its header before it locks, which was refused until the check moved to the end of the attempt.
- **Links, appends and `/dev/shm` need no conflict rule.** Units that pointed one link at their own forcing file, read the last
  line of a shared file, or used a fixed name in `/dev/shm` got each other's values with status 0. Only the paths that lead
  through a link read it, so a `latest` link that no unit follows stays accepted.
- **A removed input is a change.** Programs wait for marker files to come and go. An absent file is now no input.
- **Opens show every read.** A worker that keeps a file open reads an edit without one, and a cache in a `Pool` worker
  outlives the script's rewrite. `RetainedInputs` covers both.
- **A rank that has announced a request will send it.** Any signal in between stopped the rank, while the tracer waited on
  their socket for ever; a report larger than the socket's buffer did the same. It showed as workers that stayed stopped after
  SIGSTOP and SIGCONT, and a program with a timer saved no unit. Blocking signals would not cover SIGSTOP. Messages now pass through
  shared memory in chunks of 64 KiB, one for each stop.
- **A copy's change time is when it was pinned.** Linking it into a member's directory changes that. One worker in eight runs
  then took a program that was installed earlier in `PATH` for the original.

Tracing from the start also made the signal rules exact. The foreground heuristics, and the three repetitions of a member that kills its own helper, are gone.

## A file that replaces another

Comparing path by path missed a program earlier in `PATH`, a new `.python-version` and a removed input with a default: 6 old and 34
new values, with status 0. Each now makes the context pending, so a harmless change costs one execution and no refusal.

| Sign of the change | Outcome |
|---|---|
| A failed lookup that later succeeds | Not built. Shells and `os.path.exists` search with `stat`, at which the filter does not stop. |
| Any new path, or every resume | Not built. Units with their own files, and identical resumes, would pay an execution. |
| A new path whose change time follows the start of the site's units; a missing input | Chosen. A renamed directory or a new link in the path counts toward that time. It misses a new file that is only tested for. |

Units with side effects cannot be repeated, and then only got a warning. To refuse instead, a harmless new file must be told
from a replacement.

| Refuse | Outcome |
|---|---|
| Any new file | Not built. It refuses appended rows with their own files. |
| A new file that two units read | Not built. Any new Python package adds an `entry_points.txt` that every unit reads. |
| A new file with the name of a known one | Not built. It misses a settings file that overrides a default, and refuses `41/rain.txt`. |
| A new file, when a file that all saved units read is no longer read | Chosen. It also refuses appended rows that use a new basin's files instead of the old one's; no observation tells those apart. |

So units with side effects that read a new file *besides* the old ones, as through a glob, still only get a warning.

Modules had been reported without times, so that the lists of different hosts compress against each other. That hid a library
that was shadowed during a run, and an edit after `--accept-changes`. They now have times, which are equal on a shared file system.

## Real programs

Raven, MODFLOW 6 through FloPy and ANUGA from conda-forge, landlab under `micromamba run`, SWMM, numba with its cache, xarray and Matplotlib,
MPICH's `mpiexec`, qemu-user, a compiler and 10,000 inputs each ran two members. After new files in the working directory and an
emptied `~/.cache`, each appended a third, with no refusal and no repeated attempt. Their logs had 36 to 524 kB.

## Cost

[observer-cost.md](observer-cost.md) has the cost of members.

Ten million trivial units of a C program ran at 83,000 to 87,000 per second with the observer, at 85,000 to 101,000 without it, and at
70,000 in release 0.2.0: four workers, 8 to 15 s each, at a load of 55 to 85.

## What it did not save

The source is not shorter: about 2,800 lines went, and 3,500 came. The old code compared little and kept no history, whereas the
ledger, the conflict rules and the transport are new. The scan of a script's imports remains, because it decides what is
staged before anything runs, and a miss is an `ImportError`.

## Two writers at one instant

Once, under heavy load, a member saved another's value before its run was refused. Reading a file's writer mark and writing
the new one were two steps, so two tracers could both find no mark. They now hold a lock on the mark's slot. A blocking lock was
rejected, since a frozen tracer would stop the others. Going on after 1 s reopened the race, so the holder then counts as a
running writer, which at worst repeats an attempt.

## Containers

We had assumed that Apptainer is always setuid, and so never observed. conda-forge's 1.4.5 runs in a user namespace, and was
traced. With `--bind data:/data`, the tracer looked for `/data/d.txt` on the host and found nothing: 9 old and 3 new values, with
status 0. Turning the observer off at a `mount` would have missed that file too, so paths are translated through `mountinfo`.
The setuid starter itself is untried; a setuid copy of `grep` stands in for it.

## Units that are not observed

They accepted an edited argument file, which release 0.2.0 refused. The difficulty is to tell `input.txt` from `summary.csv`
in `./model input.txt summary.csv`.

| Option | Outcome |
|---|---|
| Each worker reports the named files as inputs | Not built. Two workers that start a moment apart see two versions of a log. |
| A file that is older than the last status report is the job's | Not built. A refused resume writes that report too, so the second try would pass. |
| The master compares them when its ensemble ends | Not built. Programs write their summary afterwards, and stdio flushes after `atexit`. |
| The master logs and polls them, and the supervisor looks once more at the end | Chosen. It is the rule and the file of 0.2.0, so the separate code for that release's arguments went. |

An edit during an unobserved run still only warns: nothing shows who wrote the file. Late units are also still copied there. Treating
them as units with side effects would end all copies in a job that has one old site, and was not tried.

## A copy that starts before the first write

Side effects show only at a member's first write. A copy that had started before then appended to the same file as the original;
both were repeated, and the third execution saved the sum of the doubled lines. That now ends the run with status 2. Killing the
second writer before its write would keep the run going, but was not built: a mark does not show whether its attempt is alive, so
re-issues after a host's death would be killed too.
