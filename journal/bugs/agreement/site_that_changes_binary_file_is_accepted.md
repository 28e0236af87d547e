# Site that changes binary file is accepted

Class: wrong answer. Found by: work on the code (agreement).
Test: `tests/cases/bugs/agreement/site_that_changes_binary_file_is_accepted.sh`.

## Symptom

One site has an outdated data file, which changes the number in each binary --output-file tenfold.

Expected: every saved file has the value of the master's data, or the job has a nonzero status.

Observed: status 0, and about half of the files come from the outdated data.

## Cause

The check of a site compares a binary file by its checksum, and a difference gives only a warning.

## Fix

A data file with other contents is refused, whatever a repeated unit shows, unless `site_files` names it
(../../data-files-are-inputs.md).

Why 0.4.0 left it open: an attempt failed a site with the same code and a differing data file for bytes that differ and repeat for 2 s. It
was undone, because a site's own settings are such a file too, so it refused correct sites whose output embeds a date or
a path (../agreement/date_in_binary_output_fails_site.md, ../agreement/site_path_in_binary_output_is_refused.md). A checksum
cannot tell those from other numbers.

No rule can pass this script: its file has 8 bytes without a format, and a correct model that writes the `threads` of its
site.cfg there gives the same observations. The variables of a NetCDF file are compared
(site_that_changes_netcdf_file_is_accepted.md).

## Cost

None.
