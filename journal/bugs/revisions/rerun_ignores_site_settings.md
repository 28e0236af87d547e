# Rerun ignores site settings

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/rerun_ignores_site_settings.sh`.

## Symptom

A wrapper selects its data by METACOMM_SITE, as docs/table-members.md offers. The user reruns a saved member on the same
host, with nothing changed.

Expected: "identical", at least with --site.

Observed: the member gets an empty METACOMM_SITE and takes the other branch, so `rerun` reports differences. `--site
lab` is refused: "no site lab has its own program". A site's working_directory is ignored too: "cannot execute".

## Cause

RerunMember in cli/results/rerun.cc takes only the thread count from the site that saved the member, and accepts --site
only for a site with a `program`.

## Fix

`rerun` gives the member the name and the thread count of the site that saved it. `--site` accepts every site of the
run.

## Cost

None.
