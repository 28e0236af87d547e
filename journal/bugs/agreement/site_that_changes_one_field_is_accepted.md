# Site that changes one field is accepted

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/agreement/site_that_changes_one_field_is_accepted.sh`.

## Symptom

The table has integer columns. One site has an outdated data file, which changes one of three fields tenfold.

Expected: every result has the value of the master's data, or the job has a nonzero status.

Observed: status 0 and a warning that a change of 90% "may be rounding", with the results of both sites saved.

## Cause

If scaling the inputs changes nothing, ensemble/context/reproduction.cc fails a site only when more than half of the
fields differ.

## Fix

The majority rule is deleted. One field that is off by 3% fails a site, unless its name or its magnitude is that of a
residual.

## Cost

A rounding residual with another name and a large magnitude now refuses a correct build, if the inputs are integers.
