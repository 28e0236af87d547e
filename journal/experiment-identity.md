# Keeping a job to one experiment

## Problem

A result was identified by job id and unit id. Five scripts showed a silent mixture with status 0: a resume with other
arguments or another script, a shared input edited before a master crash, a table's executable replaced during the run,
and added workers of another program. Saved units could not be recomputed at all. Options without figures were rejected
on paper.

## Where the generation lives

| Option | Outcome |
|---|---|
| A generation per unit in leases, mirrors, assignments and every set of the scheduler | Doubles the scheduler's state. |
| A generation in each input block | A site that holds an old input for a retried unit recomputes it after each rejection, for ever, unless it also learns which inputs are void. |
| Any batch of an older generation is discarded | A retry of one unit would throw away a cut-off site's spool and every 10-hour unit in progress. |
| One generation for the job, in the ensemble description; the log knows which units each one discarded | Chosen. Sites already drop their inputs when the description changes. |

The price is that a retry sends the shared input and the queued inputs again. A batch of generation 0 has the bytes of
format version 1, because the generation is a trailer.

Generation ids come from the epoch. With a counter, a master that lost an uncommitted record would reuse the id, and
accept results of the lost revision's code.

The index has one entry per run of units, with no end. A retry in the middle of a run breaks that. Adding ends would
have grown every index by a third, so a reader splits the runs when it loads the index.

## Hashes of inputs

| Option | Outcome |
|---|---|
| In each result batch | At least 4 incompressible bytes per batch on the slow link. The log removes duplicates from a batch, which invalidates its hash. A check must read every batch of a 2 TB log. |
| Logged by the master when it makes a lease | Nothing on the wire, and the checkpoint has all of them. But a crash can lose the hashes of the last leases, and inputs that changed for those units alone would go unnoticed. |
| The same, with the lease held until the commit | Chosen. It adds a sync to each round. |

We first built the second option, with a new generation for a round whose record might have been lost. That closed the
likeliest case and left the others, so the wait replaced it.

We guessed that hashing would cost nothing. With one call and two divisions per unit, `dispatch` fell from 29.7 to 25.9
million units a second against release 0.1.0 (medians of 3, scale 0.5; that build also had the new scheduler). With an
inlined loop for inputs of equal size it is 26.1 against 26.5 (medians of 5; both range over about 25%). `tiny` stayed
at 118,000 a second.

Holding each lease until its commit costs no more than the runs vary. Alternating runs on 32 idle cores, in units a second:

| Scenario | Release 0.1.0 | Commit b3229a6 | Medians |
|---|---|---|---|
| `dispatch --scale 0.5`, millions | 26.1, 24.1, 24.8 | 23.9, 23.2, 27.1 | -3.5% |
| `tiny --scale 0.2`, thousands | 112.6, 112.3, 113.1 | 108.7, 116.5, 116.3 | +3.3% |

Checking every input before the first lease could take hours with bulky inputs, and a crash may cost minutes. Hence a
sample of one second, and the rest in the background.

## Who admits a worker

The site's record could travel in the description, but each first attach would then resend the shared input and void all
leases. The dispatcher alone would forget verdicts at a failover during a cut. So every gateway asks and remembers.

We first let a site differ once per `--accept-changes`. A test with a plug-in failed: the worker was admitted before it
loaded the library, and was then turned away. Acceptance is now per component.

Requiring equal sets of libraries would turn away hosts that load another kernel of a math library, so only shared names
are compared.

## Pinning

| Option | Outcome |
|---|---|
| Keep a descriptor of the executable, and execute that | Does not survive a new Slurm allocation, and covers no script or library. |
| Always run a copy | Changes `argv[0]`, `$ORIGIN` and `__file__` for every program, edited or not. |
| Run the original until it changes, then a copy in a mirror of its path | Chosen. It differs from a plain start only where the worker would otherwise be turned away. |

### The code of a table run's model

A table worker is not the model, so it cannot list the model's libraries from inside. At first only the first word of the
command was kept. A test then got mixtures with status 0 from a rebuilt `libk.so`, from `nice model` and from
`sh -c 'model > out'`.

| Option | Outcome |
|---|---|
| Record what each member opens, with `LD_AUDIT`, ptrace or fanotify | Not built. `LD_AUDIT` needs a library for each ABI and misses scripts, ptrace slows every system call, and fanotify needs privileges. |
| Treat each word of the command and its scripts as a possible program, and ask `ldd` and Python for the rest | Chosen. A word that only happens to be a program's name costs one copy. Alone it missed 18 tested wrappers, such as `conda run -n`, and reading scripts does not converge. |
| Also sample `/proc` during each worker's first member | Chosen at first. It misses a process that lives for a few milliseconds. Sampling every member would give new fingerprints late in a run, and each needs the master. |
| Trace that member from its start, through `fork` and `exec` | Chosen. Exact, and later members cost nothing more. Sampling remains for setuid launchers, for programs that call `ptrace`, and for children of other threads. |
| Put the copies in directories of their own | Wrong numbers: a package lost its optional data file, and used its defaults. Each copy now lies in a mirror of its path, among links to the originals. |
| Rely on the copies being first in the search path | Unsound: `DT_RPATH`, an absolute path in a script, and a script's own `PATH` all select the new file. |
| Also watch a changed file with inotify during each attempt | Chosen. One rule covers those three, and it costs nothing until a file changes. |

A member that compiles to an absolute path changed a pinned file in each attempt, and was repeated for ever.

| Option | Outcome |
|---|---|
| Stop pinning what a member writes | With one path and two workers, members run each other's build, with status 0. |
| Refuse each program that a member writes outside its directories | Refuses `cp model /scratch/run_$ID`, which many wrappers do. |
| Repeat the attempt once; a file that is written again is a build, and refuse when two units write it | Chosen. |

Switching a pyenv version changes no program, only a file that the shim reads. Setting `PYENV_VERSION` for members would keep
the run going, but overrides the `.python-version` of a directory that a script enters. So those files are compared instead.

## Environment variables and computed paths

They stay outside the identity. Comparing all variables refuses every resume from another shell or allocation. Comparing
those that a script names still refuses `$SLURM_JOB_ID` and `$TMPDIR`, and misses `getenv` in a binary. Data at a computed
path shows only in a trace of each `open`, and is as often a cache or a log.

## Files that arguments name

A test edited the configuration file of `./model config.txt`, before a resume and during a run, and got a mixture with
status 0 each time. But an argument may as well name a trace or a summary that the program writes.

| Option | Outcome |
|---|---|
| Compare every named file when a process starts | A growing trace turns away every restarted worker. |
| Except files that only grew, are open for writing, or that the job created | Misses a line that is appended to a configuration. A `best.txt` of an earlier experiment that the master rewrites each round would stall an unattended job at its first crash. |
| Give restarted workers a pinned copy | If the master writes the file for the workers, they compute with stale contents: a wrong result of our own making. |
| Interpose `open` to see who reads and who writes | gfortran opens for both unless the program says otherwise. Static programs and Python are out of reach. |
| inotify, fanotify | The first does not name the writer. The second needs privileges before Linux 5.13. |
| Compare only across the time in which no launch runs | Chosen. The program cannot have made that change, and a refusal at a start reaches the user. |

After a killed launch, we first took a file for the program's if it was older than the launch's last status. A test
beat that with `mv` of an older file, and with `cp -r` of the project. Now only a change that the supervisor has seen counts.

That leaves an edit during a run with only a warning. We built a watch that stopped the run if three signs met: the file
was read and not written by the time of the first result (inotify, from before `main`); it had not merely grown; and it
changed while the master was in no callback. The master then discarded what it had saved since its last check. The watch
erred in both directions:

| Case | Outcome |
|---|---|
| An edit of a file that the program reads only in `make_shared_input`, the documented safe way | The run stopped, and 59 results that were already acknowledged and handled were discarded. |
| A worker rewrites a checkpoint that was read at the start | Status 2, and again at each resume with `--accept-changes`. 0.1.0 ran that program. |
| An edit while `handle_result` takes 60 ms per result | Taken for the master's write: 44 old and 56 new results, with status 0. |
| A file above 64 MiB is replaced by a larger one | Taken for an append. |

The first and third cannot be corrected without knowing which process reads or writes, and why. So the watch was removed,
and is kept as `experiments/argument_input_watch.patch`.

## Retry of results that the program has seen

Calling `handle_result` a second time would count the unit twice in the program's sums. The master restarts instead,
which is a path that every fault test already takes.

A retry first dropped the input hashes of its units, so that a user could correct an input and retry. But then a retry of
most units let other inputs in under the old revision, with status 0. The hashes now stay, and a corrected input needs
`--accept-changes` like any other change.

## Do the checks find anything?

With stale results accepted, or labelled by the worker's current generation, 7 of the job simulator's first 40 seeds fail
(10 of them have retries). With the fingerprint checks disabled, 5 of 6 user histories fail.
