# Starting and ending the processes of a table member

## Problem

A member is an arbitrary command, often a script that starts the model. A timeout must kill all of it, so it needs its
own process group. But then the agent, which kills the worker's group, no longer reaches it: a killed worker would leave
a model running for hours beside its re-issued copy. The cost per member must also not exceed that of `xargs -P`.

## Options for the orphan

| Option | Result |
|---|---|
| `PR_SET_PDEATHSIG` in the child | Tried. It kills the shell but not the shell's children; `test_killed_worker_leaves_no_orphan` fails with it. |
| A watchdog process per worker | Not built. It doubles the process count, and can itself be killed. |
| A cgroup or a PID namespace | Not built. Batch nodes often allow neither without root. |
| A pipe with `O_ASYNC`, `F_SETOWN` = the group and `F_SETSIG` = `SIGKILL` | Chosen. The test passes. |

Only the worker holds the pipe, both ends. When it dies the kernel closes one end, which signals the owner of the other.
The child arms the pipe before `execve`, so there is no window. It costs one pipe and six `fcntl` calls per member.
A process that calls `setsid` still escapes.

## Cost per member

The child is created with `clone(CLONE_VM | CLONE_VFORK)`, so a worker that holds 256 MiB of shared inputs copies no
page tables. The exit is awaited with a pidfd in the same `poll` as the output pipes. Waiting for the end of the pipes
instead would hang on a background process that inherited them.

CPU seconds (user + system, all processes) for 10,000 runs of `echo`, 4 at a time, three alternating runs, on a machine
with a load average above 150:

| Runner | CPU seconds |
|---|---|
| `xargs -P 4` (saves nothing, no directory) | 23.3, 23.4, 19.7 |
| metacomm, scratch on ext4 | 25.1, 20.9, 17.7 |
| metacomm, scratch on tmpfs | 19.8, 19.2, 16.2 |

tmpfs saves about 0.2 ms per member. It is not the default, because model outputs can be larger than memory, and the
worker's data directory is the one place that is known to be writable and that a restarted worker cleans.

## Shared inputs

A symbolic link to one read-only copy per host is the cheapest, but permissions do not stop root, and one member that
writes to the file would silently change all later results. Files up to 64 KiB are therefore copied. Larger ones are hard
links to a copy with a fixed modification time, which is checked before and after each attempt: a change fails the
attempt, and the copy is rewritten.

## Wrong guesses

- The result type was first derived from the shared input. Workers announce their type before they receive anything, and
  crashed. The output declarations now travel in the ranks' command line.
- The site's `abi` looked like the natural format of a declared array. But a stand-in site runs a native executable, so
  every value would have been byte-swapped without an error. The default is the native format, and the one ambiguous case
  (a site with both `program` and a foreign `abi`) is refused until `--output-abi` settles it.
- The cache of shared inputs first lay in `--scratch-directory`, where on tmpfs it held memory after the run. No worker
  reliably exits last, so it now lies beside the workers' data directories.
- A missing executable was going to be a failed attempt. Such a site fails members faster than the others finish them, so
  it is a refusal, which moves the member without counting.
