# Other data at site path is accepted

Class: wrong answer. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/agreement/other_data_at_site_path_is_accepted.sh`.

## Symptom

Each site has its copy of the data at its own path, which $DATA_DIRECTORY names. One copy has an outdated channel
capacity, which limits the flow of every member but the first.

Expected: every result is that of the master's data, or the job has a nonzero status.

Observed: site_that_differs_in_later_units in another form: each site has its data at its own absolute path
($DATA_DIRECTORY). No further unit is compared; 27 of 60 wrong, status 0.

## Cause

site_file_index.cc, AddDataFile: compares only equal paths.

## Fix

If all units of a site read a data file whose path and contents the reference's units do not share, a checked worker
also reproduces the site's first unit, as for equal paths. No files are paired, and only a differing result fails the
site. That unit is the first of its process, so generator_seeded_once_fails_site.md does not return.

## Cost

One more execution for such a site. A difference that misses both compared units still passes.
