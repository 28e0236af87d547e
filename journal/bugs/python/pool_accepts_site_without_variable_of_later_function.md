# Pool accepts site without variable of later function

Class: wrong answer. Found by: work on the code.
Test: `tests/cases/bugs/python/pool_accepts_site_without_variable_of_later_function.sh`.

## Symptom

A Pool's second function reads a variable that differs between the sites. The results mix both values, with status 0.

## Cause

A Pool's sites were compared only by one unit of the first function.

## Fix

The master compares the named variables between sites, as for `metacomm.map`, and again before the calls of each new function run.

## Cost

With several sites, a scan of each new function.
