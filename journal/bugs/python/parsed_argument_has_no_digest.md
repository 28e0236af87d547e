# Parsed argument has no digest

Class: wrong answer. Found by: developer, Python client.
Test: `tests/cases/bugs/python/parsed_argument_has_no_digest.sh`.

## Symptom

A function calls `parse_args()` itself, and the script is repeated with another argument. It gets the saved results,
unless the argument affects the unit that the script repeats. Release 0.3.0 does the same.

## Cause

`sys.argv` has a digest only if the code names it, or the script changes it.

## Fix

Open. A digest for all code that names `parse_args` was tried and undone: it refused a resume with another number of
workers (interfaces/unused_argument_parser_refuses_resume). Parse the arguments in the script, and pass their values.

## Cost

Unknown.
