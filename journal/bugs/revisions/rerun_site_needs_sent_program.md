# Rerun site needs sent program

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/rerun_site_needs_sent_program.sh`.

## Symptom

An ssh site has program = ["./model"], a path on this host, and send_program = true. The site's files are not visible on
this host.

Expected: `metacomm rerun out 0 --site lab` runs that program.

Observed: rerun --site for a site with send_program executes the site's ~/.metacomm/installed path on this host: 'cannot
execute', although program names a local file.

## Cause

table_options.cc stores only sent_program in site_programs.

## Fix

`rerun --site` takes the program of such a site from the stored configuration.

## Cost

None.
