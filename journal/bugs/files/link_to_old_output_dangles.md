# Link to old output dangles

Class: wrong answer. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/files/link_to_old_output_dangles.sh`.

## Symptom

After a spin-up in the model's directory, the user links initial_state.txt to its state.txt. The model starts from
initial_state.txt if that exists, and writes state.txt, which is a declared output. CONTROL=1 makes initial_state.txt a
copy.

Expected: the values of a `cp -a` copy, as from release 0.3.0, or a refusal.

Observed: status 0, and every member starts cold. The only warning, which 0.3.0 prints too, is about state.txt.

## Cause

ScratchDirectory::AddLinks creates an internal link although its destination is reserved as an output and so is not
staged. ClaimTarget then skips the contents that were sent for the link.

## Fix

A link is staged as copies, as in release 0.3.0, if a file at or below it would be missing at its destination.

## Cost

A model that writes its output through such a link fails until the old output is removed.
