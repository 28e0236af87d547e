# Companion files, missing values, and the run of a result

An independent tester found 29 wrong answers in outputs, exports and the Python client. Most had one of three causes.

## The files beside a grid

Three functions each looked at one kind of file, and only where the grid's own file lacked something. Now ApplyCompanionFiles
decides the values, the position and the system of every GeoTIFF file and ESRI grid, with GDAL's precedence.

- Refusing every .aux.xml file that has a system or a scale is simpler. But GDAL writes one for ordinary grids, and a scale has no key
  that could be the remedy. So these are read. A nodata value that differs from the grid's own still needs `missing`.
- The spelling of a system is translated at the export, and not when it is saved. That repairs earlier results, and keeps
  the types of a resumed run.

## A value and its marker

Selections, study conditions and folds compared bytes, and summaries at the master compared doubles. IsMissingValue now compares
values, after rounding to a double.

Parsing the marker as a long double was the other option. It leaves saved results wrong, and a host cannot parse a marker for another
architecture's format exactly.

## The run of a Python result

The reader opens segments by their paths, long after `metacomm.open`. Reading through `/proc/self/fd` would follow a renamed directory,
but not in the processes that fetch stored fields. So each request checks that the path still names the opened log. The table of
metacomm.map can change within one run, so its file is opened at once. A StoredValue outlives any reader, and compares its digest.

## Open: runs that 0.5.0 began

The log has no version of the readers, so the new rows of a resumed run are read by the new rules. Where the old rule was wrong
(a scale in a .aux.xml file, a number in `missing_text`), one revision then has both readings, without a warning. Where a `shape` omits
a length of 1, only the new rows have coordinates, and a summary refuses the mixture. `--recompute` repairs both.

The fixes stay, because the old rules gave wrong values and positions in every new run too. The remedy to try is a version of the readers
in table.bin, like `counts_empty_footer_lines`: an older run would keep its shapes, and fail a member whose values would differ.
