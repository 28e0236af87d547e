# Netcdf file with integer parameter hides differing site

Class: wrong answer. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/netcdf_file_with_integer_parameter_hides_differing_site.sh`.

## Symptom

The only result is a NetCDF --output-file, and the table has only a member number. The second site's build writes ten
times the flow. The check sees the 900%, says that it may be rounding, and the run has status 0. A file of raw bytes
would be refused.

## Cause

A NetCDF variable fails a site only if it follows the multiplication of the inputs, which needs a floating-point
parameter.

## Fix

Open. The summary of `run` warns. Without that condition, diagnostic variables refuse correct sites.

## Cost

None.
