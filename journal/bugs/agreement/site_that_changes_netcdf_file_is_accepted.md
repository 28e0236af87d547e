# Site that changes netcdf file is accepted

Class: wrong answer. Found by: work on the code (master).
Test: `tests/cases/bugs/agreement/site_that_changes_netcdf_file_is_accepted.sh`.

## Symptom

One site has an outdated data file, which changes a variable of each NetCDF `--output-file` tenfold. The run has status 0 and a
warning.

## Cause

The check of a site compared every binary file by its checksum.

## Fix

The sample of a result also has the floating-point variables of its NetCDF files, also of those in a saved directory
(site_with_side_effects_that_changes_netcdf_directory_is_accepted.sh). They are compared like declared arrays, but more
leniently, since nobody has selected them. Attributes, integer variables, single whole numbers and variables of another shape
are left out (netcdf_metadata_of_site_is_accepted.sh). A host without libnetcdf still compares the checksum.

A first version refused a correct, chaotic model in single precision, whose inputs showed no sensitivity. So a variable fails a
site with other code or variables only if it follows the multiplication of the inputs smoothly. Otherwise it gives a warning.

## Cost

The master and the checked worker load libnetcdf, and read such a file in a child process. A site fails if it changes a
diagnostic variable as much as would fail a result; `result_tolerance` accepts that.
