# The Python client

## Problem

A landlab ensemble took 51 s as a table run and 17 s with Dask, because each member started an interpreter. The client
had to keep every promise of a linked program, and work from a script, a notebook and under `metacomm run`.

## Where the script runs

| Option | Outcome |
|---|---|
| Every rank runs the script up to `map`, as an MPI program does | Kept only under `metacomm run`. By default it would repeat the script's side effects on each worker, such as removing the output directory, and a notebook has no script. |
| The script is the master | It dies with the terminal, and cannot move to another host. |
| The script is a client that stores each call as a file; a master without user code serves the files | Chosen. The job outlives the script, and a repeated call is compared byte for byte with its file. |

The first two were rejected on those grounds, without being built.

## How the function travels

Importing the script on workers, as `multiprocessing` does, gives silently wrong numbers when the
`if __name__ == "__main__":` block changes a global variable. Sending the function by value gives what a serial loop
sees, and pins the version for free. Its costs: all sites need one minor version of Python, and a pickle is no
fingerprint, because it has class ids, cell file names and the order of sets. So the digests come from a second pass.

Modules travel as source. An independent check then found nine ways to a wrong number with status 0, among them a module
variable that the script had set, a reloaded module, a shared random generator, dict keys that we sorted, and a `retry`
that a finished call ignored. Each is now either carried over or refused, and has a test.

A second check found eight more:

| Use | Wrong result | Now |
|---|---|---|
| A list of arrays or tuples as an input | It arrived as nested lists, so `+` concatenated and `(3, 4) in outlets` was false | Items keep their types |
| `dataclasses.asdict` on a class of the script | Empty, with cloudpickle 2 | Corrected |
| A member of a `str` enumeration | It arrived as a `str`, so `is` was false | Refused |
| An attribute of a module's object that also holds a lock or a handle | The value from the import | The parts that can be pickled travel. |
| `os.environ` or `os.chdir` between calls of a Pool | The state of the first call | They travel. All changed variables would include the local paths that libraries set at import, so only those that the code names do. |
| A data file that is edited between two runs of the script | The old results, or a mixture | Refused if the call names the file, unless it has ever changed while the job ran. |
| `pip install .` of an edited package, with the same version | The old results | Refused, by the hashes in its `RECORD` |
| `summarize` with repeated ids, as in a bootstrap | Each counted once | Refused |

Two first versions of these gave wrong results in tests. Comparing a file only if its change time was after the job's end missed a
directory that was swapped in, and a later `chmod` of the output. The changes during a job are now recorded at its end.
And keeping a worker's own handle without a check hid `model.forcing = Dataset(other)`. A handle must now have a type
and path that the worker can compare, which also refuses one that a trial run in the script has opened on first use.
Workers import the user's modules again when a variable changes between calls, since `functools.cache` kept old values.

A third check found these, and the race in [python-shared-files.md](python-shared-files.md):

| Use | Wrong result | Now |
|---|---|---|
| A module function that is patched and restored between calls, a deleted variable, a cached file | The earlier call's state | Modules are imported again when anything that they may have seen differs, not only a variable of both calls. |
| A file that the script writes before each call | A rerun got the first run's results | Only a change during a call excludes a file, and each call has its own digests. |
| A module edited after its import | The new text ran | Refused if the bytecode of a used function differs. The import time is not recorded, so times cannot tell. |
| An iterator, or `spawn` on one `SeedSequence` | 2 distinct values in 8 rows | Refused, except a module's counter and one sequence for each row. |
| Default arguments, function attributes, views of one array, Fortran order | The values of the import; copies | They travel. |
| A Series or DataFrame as a result | Swapped columns | Labels are field names. |
| A rollback of the output directory, which loses a call's file | Acknowledged results were computed again | The script compares its inputs with the log's hashes, and keeps the results. |

Two attempts failed. Comparing a DataArray's dimensions with those of the worker's earlier results did nothing, because
the failed unit was retried first on a fresh worker; it would need the labels in the result type. And a worker of
`metacomm run -- python SCRIPT` cannot start again with a fixed `PYTHONHASHSEED` without repeating the script's side
effects, so only workers that `map` launches agree on the order of sets.

The wheel bundles Debian 12's cloudpickle 2.2, which crashed the interpreter with Python 3.14, and cannot send a
`NamedTuple` from 3.12. A requirement of version 3 would make `pip install` need a network, and no later version is
available to a Debian 12 build. So the four differences that matter, found by comparing the two versions function by
function, are patched at import. A test runs the wheel with Python 3.15.

## Result types

| Option | Outcome |
|---|---|
| Run unit 0 in the script | A unit may take hours, crash, or need the cluster. |
| Run units one at a time until one succeeds | Idles all other workers for a unit's time. |
| Hold results unacknowledged until the type is known | Large results use up the credit that the deciding unit needs. |
| Save all, then replace those of another type by failures | Chosen. It costs nothing unless types differ. |

## Binding

ctypes, so that one wheel serves every Python from 3.10 without a compiler. We expected to need batches of calls for
tiny functions, and did not: 2 million trivial calls on 16 workers took 1.15 to 1.25 s, start-up included. A `Pool.map`
of 30 trivial items takes 14 to 18 ms.

What failed: `libmetacomm.so` first loaded the system's libstdc++, and Matplotlib from conda-forge then failed to import,
because it needs a newer one under the same name. Both libraries now link it statically, as the reader does libcrypto.

## Reading

A reader of its own would have repeated the export's rules for fill values, coordinates and unlike ABIs. Instead the
export writes to an interface, and `to_xarray` records its definitions and calls its conversions on demand. A test
compares the two datasets.

## Against Dask

1,200 replayed ANUGA members on 32 idle cores, at commit b3229a6, in the order of the runs:

| | Seconds | MB on the links |
|---|---|---|
| metacomm | 11.78, 11.74, 11.86 | 44.3, 44.4, 44.3 |
| Dask | 23.36, 23.26, 24.80 | 95.6 each |

Dask used 82% of the two links' capacity, start-up included, so further tuning of its windows can gain little.

What failed: with Python 3.13 no unit that imported NumPy ran. The import hook called `sysconfig.get_path`, whose first
call imports a module and so entered the hook again. Python 3.11 and 3.12 tolerate that, so the tests passed.
Python 3.15 imports `glob` lazily, with the same effect. The hook now returns at once for the standard library.

| At commit 16b4c81, on 32 idle cores | metacomm | Peer |
|---|---|---|
| Trivial calls per second, 16 workers | 623,000, 656,000, 661,000 | Dask: 4,637, 4,635, 4,740 |
| `summarize` of 20 GB, seconds | 11.4, 3.8, 3.6 | xarray with processes: 22.8, 17.8, 17.4; with threads: 32.2 |

The first pair of summaries ran right after the export. The export itself took 93 s.

| Seconds, each commit on a fresh machine | Commit | metacomm | Dask | Ratio |
|---|---|---|---|---|
| landlab, 240 members | 4738f29 | 22.45, 22.08, 22.17 | 24.64, 23.56, 24.98 | 1.11 |
| ANUGA, polling every 0.5% of the elapsed time instead of 2% | 4738f29 | 12.15, 12.17, 12.39 | 23.22, 23.73, 24.60 | 1.95 |
| ANUGA, also with the links' faster start | 9f4f4e4 | 12.03, 12.16, 12.09 | 24.67, 25.16, 23.68 | 2.04 |
| A million trivial calls; 20,000 for Dask | 4738f29 | 1.79, 1.96, 1.98 | 4.56, 4.37, 4.35 | 111 |
| The same | 9f4f4e4 | 1.90, 1.87, 2.00 | 5.02, 5.01, 4.68 | 132 |

ANUGA passed 2x because Dask was slower in the last set: our own time did not improve on the 11.8 s of b3229a6. The
trivial calls took 1.5 s at 16b4c81. We did not separate these two slowdowns from the differences between machines.
Three quarters of the time to read ANUGA-sized results is the kernel clearing the pages of the output arrays.
