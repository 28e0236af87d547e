# Hang at cut off site truncates file

Class: lost data. Found by: developer, sites.
Test: `tests/cases/bugs/sites/hang_at_cut_off_site_truncates_file.sh`.

## Symptom

Members write their files in place to a shared directory. A cut-off site truncates the file of a member that another
site has saved, and then hangs or is lost. The file stays empty, with status 0.

## Cause

The master cannot learn which units a site has begun since its cut.

## Fix

Open: nothing can keep an unreachable site from the file system. Running none of its units elsewhere would stall the job
for `site_autonomy` after each loss of a site, and was not tried.

To avoid it: write under a temporary name and rename, or use `--output-file`.

## Cost

None.
