# Sealing a table member

This supersedes the choices for orphans and linked files in [table-member-processes.md](table-member-processes.md).

## Problem

Members shared more than they seemed to. With a link to `catchment/`, 30 of 40 members saved another's value. They shared
`TMPDIR`. A script that resolved its own path read the unfilled input beside the original. A model under `timeout(1)`
left the process group and outlived its attempt. A model that caught SIGTERM and exited with 0 was saved with 14 of 60
time steps, and an ignored `close` error gave a model a truncated input.

## Files

| Option | Result |
|---|---|
| A mount namespace with an overlay on the working directory | Not built. It seals everything without naming anything, but batch nodes often forbid user namespaces. |
| Stage every word of a script that names a file beside it | Rejected on paper. `./model; grep peak listing` would stage an old listing, and turn a failed model into a saved value. |
| Stage what the command names, with its directory up to a limit, and the Python modules that it imports | Chosen. What it misses fails with "No such file"; it never gives another member's value. |

A large file cannot be copied for each member, and nothing says beforehand whether the model writes it: an old listing
looks like forcing data.

| Option | Result |
|---|---|
| A read-only link | Rejected. Root ignores the mode, and for other users `./model > listing; grep peak listing` reads the old listing after the failed write. |
| A writable link, and a failure if its time has changed | The old rule. A used PEST directory could not run. |
| A writable link; after a change, repeat the running attempts and copy that file from then on | Chosen. It costs one attempt per worker, once. The linkable name is never reused, so one `fstat` tells an attempt of any write. |

A host that starts hours later would have pinned the edited script. So `metacomm run` digests the named files too, and a
host whose working directory has the same path and inode takes those versions. Comparing times was considered, but a
site's own build, made after the start, would then have been replaced by the master's.

`TMPDIR` was first planned below the scratch directory. That path easily exceeds the 108 bytes of a socket's name, which
Python's `multiprocessing` needs, so it is below the system's directory.

`--template model/x.rvp.tpl` without a target filled a file that Raven never read, and every member saved the base run.

| Option | Result |
|---|---|
| Warn when all results are equal | Comes at the end, and misses one wrong target among several. |
| Fail when an own file is not opened | Fails a model that reads a file only for some parameter values, and `ls` or `stat`. |
| Fail when the model opened another file in its place | Chosen. inotify shows it, during each worker's first member. |

Members that `cd` to one absolute directory overwrote each other. Times and inotify do not name the writer, so they cannot tell
that from members with file names of their own, or from the user's editor, and a trace of each `open` slows the model. The
descriptors of a traced process do name it. They are read at each `exec`, exit and sample, which finds redirections and a
model's open outputs. Files outside the process's working directory do not count: those are mostly logs and caches.

## Processes

The earlier journal rejected a watchdog process. But only a living ancestor can find a descendant that called `setsid`
after the worker was killed, and the agent cannot tell such orphans from an API program's daemons. So each worker forks
one reaper, which is a subreaper and the parent of every command. If the reaper is killed, the worker adopts the
descendants; if both are, the pipe with `F_SETSIG` still kills the group. The reaper also witnesses the signals that a
batch system sends to a whole job. Killing descendants at once cut short `model > >(gzip > out)`, so they get 2 s after a
success; a first version counted that toward `--timeout`, and failed a member that had exited in time.

The agent drains a worker with SIGTERM too, and that must let the unit finish. The sender's process id tells them apart.

A model that alone got SIGTERM, as from `earlyoom` or `kill`, and exited with 0 was still saved.

| Option | Result |
|---|---|
| A witness process in the member's group | Sees `kill -- -GROUP` only. |
| `LD_PRELOAD`, or a tracepoint | Misses static executables; needs privileges. |
| `ptrace` of every descendant | Exact, but LeakSanitizer, debuggers and setuid programs fail under a tracer. |
| `ptrace` of the processes whose `SigCgt` has SIGTERM, until they call `exec` | Chosen at first. The reaper reads `/proc` after 10 ms, and later every 250 ms. `si_pid` tells a member's own signals from others. |

But a wrapper without `set -e` turns the death of any child into status 0: 6 of 20 time steps were saved.

| Option | Result |
|---|---|
| The shell's `Killed` on standard error | Translated, redirected, and also printed for a script's own helpers. |
| A pidfd for each descendant | Gives the exit status from Linux 6.15 only, and never the sender. |
| Trace the shells, and read their SIGCHLD | No sender, and a pipeline's signals merge. |
| Repeat the attempt, and accept a kill that recurs | Doubles long members, and `earlyoom` recurs too. |
| Trace every sampled descendant | Chosen. A setuid `exec` under the tracer is seen at once, so the attempt is repeated with that process untraced. Sanitizers and debuggers are recognized by the symbols of their executables. |

SIGKILL has no sender even for a tracer, and scripts, `timeout` and `mpiexec` use it on their own processes. So it counts only
where every ancestor is a shell that waits in the foreground, or when the kernel's `oom_kill` counter has risen. Ignoring SIGINT was the
first mark of a background job, but Bash omits it for `function &`, so a newly opened `/dev/null` as input counts too.

That left the children of Python and `mpiexec`. For those we took up the rejected repetition after all: a kill in three attempts
in a row is the command's own, and stays accepted while each attempt has one. So a script that always kills a helper costs two
extra attempts per worker, not per member. Two in a row was too likely under a killer that strikes repeatedly.

## Full disks

`statvfs` shows no quota, so a worker writes 16 KiB and closes the file, every second and after an attempt that wrote
anything. Two holes showed. A test raised the quota between the model's failed write and the probe, and an empty result
was saved: now no attempt starts until a probe succeeds. And one worker's cleanup frees the space before another probes,
so a worker that finds a fault first sets the time of a file that the host's workers check. A disk may also be full between two
probes, when the process that filled it removes its file. Probing more often cannot catch a window of microseconds, but the
approach takes time. So `statvfs` is sampled at the interval in which 2 GB/s would use up the free space, at least 4 ms, and
a fall below 16 MiB counts as a fault. A quota, or one large `fallocate`, gives no such warning.

## Cost

Microseconds of CPU per member, of all processes, for 10,000 runs on 4 workers; three alternating runs at a load average
of 45 to 75. Rows of one block ran together.

| Runner | `echo` from `PATH` | A copy of it, as `./model` |
|---|---|---|
| `xargs -P 4` | 1579, 1805, 1716 | 1685, 1946, 1686 |
| 0.1.0 | 1632, 1598, 1641 | |
| Reaper, directories reused, executable copied | 1573, 1827, 1589 | 1959, 2486, 2219 |
| | | |
| `xargs -P 4` | | 2193, 2175, 2329 |
| Executable copied | | 2664, 2490, 2712 |
| Executable linked, and no probe if the directory is untouched | | 2162, 2233, 2495 |

The reaper's two context switches are paid for by keeping the directories and pipes between attempts. The last two
changes were not measured apart.

## Real models

`benchmarks/tables/real_models.py` runs 300 members with their own rainfall on three emulated sites, with 13 kills of
workers, gateways and the master. Raven's `q_sim` (3,651 days) and MODFLOW 6's heads (6 x 40 x 50) equal serial runs bit
for bit in xarray, with no wrapper script. The first runs were equal too, but had no kills: the fault schedule had failed
on a null in `processes.json`, and the run went on. The benchmark now requires worker deaths.
