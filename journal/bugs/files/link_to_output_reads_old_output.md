# Link to output reads old output

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/files/link_to_output_reads_old_output.sh`.

## Symptom

A model has two stages. The first writes runoff.txt, a declared output. The second reads it through the link inflow.txt.
The model has run once in its directory, which is the shared input.

Expected: the values of a `cp -a` copy, or a refusal.

Observed: A staged link to a declared output (inflow.txt -> runoff.txt, between two stages) becomes a copy of the OLD
output if the model has run in its directory: status 0, 4 of 4 results computed from the old run.

## Cause

scratch_directory.cc HidesFile/AddLinks (02b4f221). link_to_old_output_dangles needs the old contents before the write,
this one the new ones after it.

## Fix

The link stays a link, and the old output to which it leads is staged, as with `cp -a`. It counts as missing unless the
member writes it.

## Cost

A model that appends to such an output finds the old lines, as in its own directory.
