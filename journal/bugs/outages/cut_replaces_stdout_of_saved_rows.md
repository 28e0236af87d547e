# Cut replaces stdout of saved rows

Class: lost data. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/outages/cut_replaces_stdout_of_saved_rows.sh`.

## Symptom

During a cut, a restoration of `store=site` data replaced the standard output of saved rows.

## Cause

The comparison left out the standard output, and the whole result was replaced.

## Fix

A restoration gets the saved standard output with its input, and keeps it. The comparison then covers that field too.

## Cost

That output crosses the link once more. The provenance of a restored row is that of the restoration.
