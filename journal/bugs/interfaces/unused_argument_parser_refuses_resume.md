# Unused argument parser refuses resume

Class: other. Found by: tester, clients and connectors.
Test: `tests/cases/bugs/interfaces/unused_argument_parser_refuses_resume.sh`.

## Symptom

A script's model class has a constructor that parses the command line. The function is another of its methods. The user
repeats the script with more workers. CONTROL=1 repeats the same command line.

Expected: the saved results.

Observed: RefusedError, "differs in: sys.argv", although no worker parses the command line.

## Cause

capture_process_state (_function/process_state.py) digests all of sys.argv if any method of a class that travels has the
name parse_args.

## Fix

Open.

## Cost

Unknown.
