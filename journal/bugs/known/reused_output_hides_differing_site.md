# Reused output hides differing site

Class: wrong answer. Found by: developer, agreement.
Test: `tests/cases/bugs/known/reused_output_hides_differing_site.sh`.

## Symptom

Each member leaves its output on a file system that both sites share, and skips the model if that output exists. One
site has an outdated data file, which changes its results tenfold.

Expected: every result is that of the master's data, or the job has a nonzero status.

Observed: status 0, and about half of the results come from the outdated data.

## Cause

Each execution of the checked unit reads the output of its first execution, so the sites agree.

## Fix

Open: metacomm cannot remove a user's output to make the unit compute it again.

To avoid it: let the member always replace its output; a resume already skips saved members.

## Cost

Unknown.
