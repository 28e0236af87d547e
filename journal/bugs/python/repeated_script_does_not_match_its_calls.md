# Repeated script does not match its calls

Class: other. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/repeated_script_does_not_match_its_calls.sh`.

## Symptom

A script passes Pool.map instances of a dataclass that main() defines, and in another run dicts with a set of names.
Each run is repeated without any change.

Expected: each repetition prints the same results.

Observed: RefusedError, "had another input at index 0 (is a random generator not seeded?)". With Pool.submit, such calls
are silently computed again. A lambda among the arguments has that effect once its line number changes.

## Cause

CallMatcher compares the bytes of pickle_arguments (python/metacomm/_pickling.py), which have the order of a set, and
cloudpickle's random class id and line numbers. Only functions get a stable digest.

## Fix

Pickled arguments have sorted sets, no line numbers, and class ids that come from the class's name and digest.

## Cost

A directory of an earlier release keeps the old pickles, and so the bug.
