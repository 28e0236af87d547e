# Site path in binary output is refused

Class: other. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/agreement/site_path_in_binary_output_is_refused.sh`.

## Symptom

Each site's site.cfg names its own directory with the same data. The model copies that path into the header of its
binary output, like the history attribute of a NetCDF file. All numbers are equal, and the peak is also a column.

Expected: status 0, as in release 0.3.0.

Observed: Each site's site.cfg names its own data path, which the model copies into a binary output's header (NetCDF
history): status 2. agreement.md documents the rule, but the advised result_tolerance = 1.1 also accepts 100% errors in
numbers.

## Cause

src/ensemble/context/reproduction.cc, MeasureEffectsOfOtherData (57d33278): any differing data file, also a site's own
settings, is taken for the cause of other bytes, although the numeric outputs are equal.

## Fix

The rule is undone. Other bytes, words beside numbers and varying fields give at most a warning again.

## Cost

../agreement/site_that_changes_binary_file_is_accepted.md is open again.
