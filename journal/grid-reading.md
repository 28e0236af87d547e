# Reading grids at the speed of their libraries

## Problem

A worker took 15 to 27 processor seconds per GB of grids. Text passed three layers for each cell. Binary cells were converted in software, to look for
missing values. The bytes were copied through a string, the reader process's own image, a socket and the packer, each time into new pages.

## Changes

| Change | Gain |
|---|---|
| One pass over an ASCII body. A plain decimal takes one exact multiplication or division; any word that is not one number hands the whole text to the general reader, which still makes every refusal. | With the arena: 11.9 to 1.6 s per GB |
| Native loops for missing values and scale factors, a mapping of the file, strips decoded in place, and an arena of shared memory from which the reader process's array is not copied. These were not measured apart. | GeoTIFF 15.8 to 1.1, NetCDF-4 4.6 to 1.1 |
| A classic NetCDF file is checked for truncation by its last element, not by a second read | With the above: 8.3 to 2.3 |
| Its padded image is at the end of the arena, and not in new pages | 2.5 to 1.7 |
| The reader process reads one byte in each 64 KiB of the arena first. A read maps 16 pages, and a write one. | Page faults were 40% of the rest: 1.6 to 0.8, and GeoTIFF 1.7 to 0.7, under `perf` |

| File | Library | Before | After |
|---|---|---|---|
| ASCII, `%.4f` | NumPy: 8.0, 7.3, 6.4 | 9.1, 11.9, 9.9 | 1.2, 1.2, 1.4 |
| ASCII, `%.6e` | 7.4, 8.1, 7.6 | 11.5, 10.6, 10.8 | 1.8, 1.7, 1.4 |
| GeoTIFF | GDAL: 0.68, 0.65, 0.64 | 17.8, 17.9, 17.0 | 0.78, 0.58, 0.64 |
| GeoTIFF, deflated | 11.9, 11.4, 16.9 | 44, 52, 55 | 12.5, 14.3, 15.0 |
| NetCDF-4 | netCDF4: 0.44, 0.48, 0.72; without its mask 0.23, 0.27, 0.33 | 5.4, 6.2, 6.1 | 0.87, 1.00, 0.86 |
| NetCDF-4, deflated | 12.4, 13.0, 8.6 | 23, 20, 23 | 14.7, 11.6, 13.9 |
| Classic NetCDF | 0.61, 0.74, 1.29 | 5.8, 6.8, 6.7 | 1.3, 1.9, 1.7 |

These are processor seconds per GB of files from `python3 -m benchmarks.tables.grid_cost`, in three alternating runs at a load of 120 on 32 cores.
A whole run of 24 members, with their `cp`, the gateways and the log, went from 24.5 to 6.8 for GeoTIFF, and from 13.1 to 7.3 for NetCDF-4.

## The limit

For an uncompressed file, GDAL and netCDF4 make one copy, from the page cache into memory that they reuse. We make two, since the result needs the
array between its other fields. Each new reader process also maps the file and the arena. For NetCDF-4 the arena is cleared first, because HDF5 leaves
the elements of a variable without fill values unwritten, and they would be another member's. A classic file is copied once more, to pad it.

| Not built | Why |
|---|---|
| One reader process for all of a worker's members | It would save the mappings, about a fifth. But a damaged file could then corrupt the library's state for the next member without a crash. |
| Open a classic file without padding | Whether the library reads past the end of its memory depends on its version. |
| Store a study's array once if a later stage names it | That stage needs the model's file, and a summary needs the numbers. They share bytes only for raw and `.npy` files; for any other, each fold and reader would parse the file again. |

## A wrong result that the comparison found

The old and new readers got 3,000 random ASCII grids under six declarations, and 2,712 NetCDF and TIFF files under two, many of them truncated or
damaged. They agreed on every value and message but for one TIFF. Its last strip was padded to a whole one, as GDAL writes a strip that was never filled.
libtiff lets libdeflate stop early then, which leaves the last cells unwritten, so the old reader saved cells of the previous strip in their place.
A short strip is now inflated by zlib.
