# Long unit with random outcome is refused

Class: other. Found by: a trial (clients).
Test: `tests/cases/bugs/python/long_unit_with_random_outcome_is_refused.sh`.

## Symptom

A unit of 5 s makes an unseeded generator, and returns 1 if a levee fails, which has the probability 0.5. The script is
run 16 times at once, each time with its own output directory.

Expected: no run is refused.

Observed: Plain use: with units of 5 s and an unseeded whole-number result, about 1 run in 4 gets RefusedError (3 of 16,
twice; 0.3.0: 0 of 16). Only journal/bugs/python/slow_python_units_lose_compiled_setting.md records this cost, not README
or python.md. By the code it begins at units of 2.5 s.

## Cause

src/ensemble/context/reproduction.cc NeedsRepetition with LimitRepetitions (8248079f) refuses on two equal samples.

## Fix

See ../python/unseeded_integer_of_long_unit_is_refused.md.

## Cost

Likewise.
