# Input below linked directory is dropped

Class: wrong answer. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/files/input_below_linked_directory_is_dropped.sh`.

## Symptom

The model's directory has the link data -> data_v2. The user stages the directory, and adds an optional pumping file
with the target data/pumping.txt, as a second --shared-input or as a second --input. CONTROL=1 makes data a directory.

Expected: results with the pumping, as from release 0.3.0, or a refusal.

Observed: status 0 without a warning. No member gets the file, so every result lacks the pumping.

## Cause

MemberStager::StageMember creates the links first, and ScratchDirectory::ClaimTarget then skips each target behind a
link, as if the link's destination had that file too.

## Fix

A link is staged as copies, as in release 0.3.0, if a file at or below it would be missing at its destination.

## Cost

None known; not measured.
