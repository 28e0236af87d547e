# Outputs that describe themselves

## Problem

The header of a `.npy` file and the markers of Fortran records were saved as values, and NetCDF needed a wrapper script. The
result type of an ensemble is fixed before it starts, but such a file's type and shape are known only when a member has run.

## Where the type comes from

| Option | Why not |
|---|---|
| The user repeats the type and shape | It is what goes wrong, and coordinates would still be lost. |
| A fixed type of a descriptor and opaque bytes | The codec, `mc_read_field` and `--where` would see bytes, not a grid of floats. |
| A trial member decides it | One member at one site delays the start, and models with adaptive steps differ between members. |
| **Each result has its own type** (chosen) | Batches already name their type, for the ABIs. The export unites the types by field name. |

A dimension that is likely to vary (an unlimited one, MODFLOW's time, a vector) is variable-length, so that most runs have one
type per ABI. In the worst case tried, 4,000 members with 4,000 shapes ran in 6.0 s, against 5.2 s with one type, and exported
in 0.45 s against 0.41 s (one run each, on a loaded machine).

Coordinates are fields of each result, not part of the type: with adaptive steps, each member would add a type of tens of
kilobytes to the master's memory. For a single series this doubles the log, hence `coordinates=no`. The export stores a
coordinate once if it is the same in all members.

## Libraries

libnetcdf and libtiff are loaded with `dlopen`, as the export already did. GDAL was not needed: the georeference is four tags.
`.npy`, ESRI ASCII, Fortran records and MODFLOW's records have no C library.

libnetcdf reads a truncated classic file without an error, and returns zeros. Computing the expected size would mean parsing the
header a second time. So the file is opened from memory with padding behind it, and the variable is read twice, with the padding
inverted in between. Any value that came from the padding differs.

Packed variables are unpacked in the worker. Passing `scale_factor` on would be right in xarray, but the CSV, the filters and
the summaries would silently use the integers.

## Damaged files

Eighteen files from netCDF4, NumPy, GDAL and a Fortran layout were read after each of about 1,500 truncations, and the
self-describing ones after 1,000 changes of one to three bytes.

| Fault | Before | Rule now |
|---|---|---|
| libnetcdf or HDF5 crashes or loops | 21 of 5,000 changed files; the worker died or hung | The libraries run in a child process with a limit on CPU time. |
| A GeoTIFF ends within the tags that `gdal_edit` appended | Saved without its scale at 312 of 1,063 sizes | Any read beyond the end fails. |
| A Fortran file ends within a record | Saved as raw numbers, with its markers, at every aligned size | Fails if the markers match up to the end, or if the floats are plausible only without the first word. |
| A grid ends within its last number | Saved with `12.3` for `12.345` | Fails without a final line end, which GDAL and `numpy.savetxt` write. Comparing digits with the lines above missed `1199.2` for `1199.25`, and a stricter comparison would fail only some members of a model that writes the shortest form. Other text keeps the comparison, because many writers omit the line end. |

With the child process, a member that only copies a small file takes 9 ms of CPU for classic NetCDF, 13 ms for NetCDF-4 and
7 ms for TIFF, against 4 ms for `.npy`, which has none (300 members, once, on a loaded machine).

A file that ends within its first record and has the other byte order than its executable still passes for raw numbers
unless `format=fortran` or a whole `shape` is declared. The same test in both orders would refuse raw files with tiny values.

## Declared precision

`rint(x / step) * step` in doubles is not the specified value: the division can round to a tie, which is common for values
printed with one more decimal. `x - remainder(x, step)` is exact but is a library call for each value. The worker uses the
first, and settles ties, also that of the conversion to `float`, with the sign of an `fma`. The unit test compares it with
`remainder`, and the end-to-end test with exact fractions on x86-64, ppc32 and aarch64. That test found that
`fesetenv(FE_DFL_ENV)`, used at first to shield the rounding from a model's modes, is an illegal instruction under `qemu-ppc`.
