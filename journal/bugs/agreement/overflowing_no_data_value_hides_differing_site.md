# Overflowing no-data value hides differing site

Class: wrong answer. Found by: a trial (takeover histories).
Test: `tests/cases/bugs/agreement/overflowing_no_data_value_hides_differing_site.sh`.

## Symptom

A model marks dry cells with `-DBL_MAX`. A site with other rainfall was accepted, and saved about half of the results.

## Cause

Both L2 norms overflowed, and their quotient was NaN, which no comparison with a tolerance rejects.

## Fix

A norm is a scale and a sum of squares, so a difference is always finite. Tests with the limits of each type showed three
more faults: equal limits hid any difference between the integers beside them, they made the count sketch infinite, and
they made every field below 1e-3 count as a residual. Equal limits are now left out of all three.

## Cost

The count sketch omits values from 2^63 on, so only the sampled elements of such a field are compared.
