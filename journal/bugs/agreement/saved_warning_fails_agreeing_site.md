# Saved warning fails agreeing site

Class: other. Found by: a trial (revisions and the site check).
Test: `tests/cases/bugs/agreement/saved_warning_fails_agreeing_site.sh`.

## Symptom

A table run saves a column of heads, and the Fortran model's error output as model.err. Both sites compute identical
heads. One build prints gfortran's "Note: The following floating-point exceptions are signalling", and the other prints
nothing. CONTROL=1 names the file model.log.

Expected: status 0.

Observed: status 2, "it changes model_err by 100%", and the site's correct results are disputed.

## Cause

HaveDifferentWords counts any other word in a short text as a difference of 100%, also if all numeric outputs agree.
Only the fields named `stdout`, `stderr` or `log` are exempt, not model.err, warnings.txt or Raven_errors.txt.

## Fix

Beside a member's numeric outputs, a file's words are not compared.

## Cost

Not measured.
