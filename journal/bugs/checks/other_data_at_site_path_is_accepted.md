# Other data at site path is accepted

Class: wrong answer. Found by: tester, site checks and histories.
Test: `tests/cases/bugs/checks/other_data_at_site_path_is_accepted.sh`.

## Symptom

Each site has its copy of the data at its own path, which $DATA_DIRECTORY names. One copy has an outdated channel
capacity, which limits the flow of every member but the first.

Expected: every result is that of the master's data, or the job has a nonzero status.

Observed: site_that_differs_in_later_units in another form: each site has its data at its own absolute path
($DATA_DIRECTORY). No further unit is compared; 27 of 60 wrong, status 0.

## Cause

site_file_index.cc, AddDataFile: compares only equal paths.

## Fix

Open: nothing shows that two paths are copies of one file, and the unit that is compared agrees. Pairing files by name
would be a guess. Comparing further units was tried for equal paths, and refused a correct site
(generator_seeded_once_fails_site.md).

To avoid it: give all sites one copy of the data with `--shared-input`, or use the same relative path at each site.

## Cost

None.
