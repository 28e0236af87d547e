# Parsed argument has no digest

Class: wrong answer. Found by: work on the code (Python client).
Test: `tests/cases/bugs/python/parsed_argument_has_no_digest.sh`.

## Symptom

A function calls `parse_args()` itself, and the script is repeated with another argument. It gets the saved results,
unless the argument affects the unit that the script repeats. Release 0.3.0 does the same.

## Cause

`sys.argv` has a digest only if the code names it, or the script changes it.

## Fix

A worker observes whether a unit reads `sys.argv[1:]`, and then puts hashes of the function and of the arguments into
the result's type. A script that finds other arguments there gives `sys.argv` a digest. It looks again when results
arrive, since a stored call keeps its arguments. A digest for all code that names `parse_args` had refused correct
resumes (python/unused_argument_parser_refuses_resume).

## Cost

A function that parses the command line is refused after a change of any argument, like one that names `sys.argv`;
`accept_changes=True` keeps its results. Results that release 0.3.0 saved have no such record.
