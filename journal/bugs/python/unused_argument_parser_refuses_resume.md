# Unused argument parser refuses resume

Class: other. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/unused_argument_parser_refuses_resume.sh`.

## Symptom

A script's model class has a constructor that parses the command line. The function is another of its methods. The user
repeats the script with more workers. CONTROL=1 repeats the same command line.

Expected: the saved results.

Observed: RefusedError, "differs in: sys.argv", although no worker parses the command line.

## Cause

capture_process_state (_function/process_state.py) digests all of sys.argv if any method of a class that travels has the
name parse_args.

## Fix

`parse_args` no longer gives `sys.argv` a digest. The script's check decides; for such a function it repeats a long unit
too whenever the command line is new.

## Cost

A changed argument that the function parses itself is found only if it changes the repeated unit, as in release 0.3.0.
