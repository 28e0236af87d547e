# One version for each Python worker process

## Problem

A Pool's worker kept caches across calls, and unloaded the user's modules when a variable or an input file changed. It missed directories,
missing files and files that the job itself had written, so three cycles gave `1 1 1` instead of `1 3 6`. An extension module keeps
its reference to an unloaded module. Each `cache_clear` changed the function's package, which was logged again: 77 MB for an array of 4 MB.

## Choice

The observer keeps the stamp of each path that the rank has read, listed or tested (`SeenFiles`). At any difference in those, in a module
or its variables, or in the id of the latest clearing, the worker returns its unit and ends.

- **One digest of all variables** would replace the worker at each switch between two functions. So it compares each variable, and a
  missing one counts only if the new function names it.
- **A path that an attempt writes and then reads** counts as of the attempt's end, and a temporary one not at all. Otherwise each call of
  an ordinary calibration would get new workers. So would a new file beside the script, if searches for modules counted.
- **File times advance in ticks.** The observer lets the tick end before the first read of a file that was written within it.
- **Sockets do not count.** A new process for each call would close the connection to a database or licence server each time.

## Cost of a replacement

Milliseconds for a `pool.map` of two items on two workers, after a change of a module's variable. The machine was loaded, so they are rough.
Without a change, all took 11 to 19 ms.

| Design | Plain module | With pandas and xarray |
|---|---|---|
| Unloading, release 0.4.0; three runs | 10 to 17 | 9 to 15 |
| The agent starts a new interpreter; one run | 100 | 970 |
| A template forks the worker; three runs, alternating with the first row | 31 to 51 | 34 to 105 |

A child that only executes units would have needed its own path for checkpoints, signals, memory and the admission of libraries. So the
template forks whole workers, and the agent reads their count from the process record, to report each one's end. A rank becomes a template only
after its first replacement. It imports only NumPy and its companions, which survive a fork; numba, for example, is imported again. SIGSTOP for
the process in `metacomm status` then stops the template, and not its worker.

The checks of files run in the observer, without a stop for each. Once they have taken longer than the worker's units plus 0.5 s, it is replaced.
