# Exact, streaming NetCDF export

## Loading the library

The same executable runs as hundreds of workers and as gateways on hosts without libnetcdf.

| `metacomm --version` | Shared objects | CPU time | Peak memory |
|---|---|---|---|
| With libnetcdf loaded at start-up (measured with `LD_PRELOAD`) | 46 | 15.5 ms | 13.6 MB |
| With `dlopen` on first use (chosen) | 9 | 7.2 ms | 7.2 MB |

A separate export executable would do the same, but would tie the tarball to one soname. `dlopen` tries several.

## Strings

The first version stored each unit's site and host as variable-length strings. Two million 8-byte results then took 22.0 s
and 202 MB, against 0.3 s for CSV: HDF5 spends about 5 microseconds on each string. The guess had been a second or two in
all. As character arrays with an unlimited length dimension and `_Encoding`, they take 0.75 s and 107 MB, and xarray still
shows strings. The standard output and failure messages stay variable-length, because one long value would pad every
other in the reader's memory.

## Exactness

- `long double` has no NetCDF type. Refusing would make the flood example unexportable whenever a value needs more than
  53 bits, and a sum of doubles lacks the exponent range. The variable holds exact decimal text, beside `NAME_rounded`.
- With `_FillValue` on an integer variable, xarray converts it to `double`, which rounds above 2^53, and masks real values
  that equal the fill value. Whether either happens is known only after the data is written, when `_FillValue` can no
  longer be added. `missing_value` can, so it is added last and only when it is harmless.

## Variable-length arrays

Finding the longest would read the log twice. An unlimited dimension needs one pass, and chunks that are never written
take no space: a 600 MB and a 10-byte result gave a file of 600.4 MB.

That held only for few units. A chunk spanned up to 16,384 rows, so one array of 100,000 doubles among 1,999 of 10 touched
every chunk, and 1 MB of results gave 1.6 GB. Chunks of 4 rows bound the file at about ten times its data, but a reader still
expands it to 1.6 GB. CF's contiguous ragged array has neither cost, but xarray cannot index it by unit. So the export now does
read the log twice if a field is ragged, and keeps the padded form unless that is both large and mostly padding.

## Wide tables

A variable for each of 20,633 columns made the export 40 times the table's size. As one variable with a `parameter` dimension it
is about half of it. Up to 256 columns keep their own variables, because `results.roughness` is what users write.

## Pipeline

One thread reads and writes, and blocks of 4 MB are converted in parallel between the two. Filling is off for contiguous
variables, which would otherwise be written twice. The rates are in `docs/performance.md`.
