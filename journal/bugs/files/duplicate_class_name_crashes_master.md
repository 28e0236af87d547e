# Duplicate class name crashes master

Class: crash or hang. Found by: work on the code (release build).
Test: `test_script_with_a_relative_path_after_an_option_is_observed`, in a release build.

## Symptom

A master that refused a resume aborted with "double free", and the run had status 3. Builds with -O1 passed.

## Cause

The master and the table's worker each had a class `metacomm::WorkerDirectories`. Once the worker's had a destructor of its own,
the linker used that for both.

## Fix

The master's class is named `WorkingDirectoryIndex`. No other class name is defined in two headers.

## Cost

None.
