# Other build that changes binary file is accepted

Class: wrong answer. Found by: work on the code (agreement).
Test: `tests/cases/bugs/agreement/other_build_that_changes_binary_file_is_accepted.sh`.

## Symptom

One site has its own build and an outdated data file, which changes each binary `--output-file`. The run has status 0
and a warning. The same holds for words beside numbers, an unseeded field and a reused output.

## Cause

Another build explains other bytes, words and run times, so the differing data file proves nothing.

## Fix

A data file with other contents is refused, whatever a repeated unit shows, unless `site_files` names it
(../../data-files-are-inputs.md).

Why 0.4.0 left it open: a correct big-endian site shows the same evidence, with another build, other bytes in its binary input, and other
bytes in its output. Its format is unknown, so its numbers cannot be compared. Those of a NetCDF file are
(site_that_changes_netcdf_file_is_accepted.md).

## Cost

None.
