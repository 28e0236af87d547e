# Unused link in shared input refuses resume

Class: other. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/files/unused_link_in_shared_input_refuses_resume.sh`.

## Symptom

The shared input has v1, v2 and the link latest -> v1. The model reads v1/rain.txt, and never uses the link. After the
run, the user points latest to v2, and appends rows. CONTROL=1 leaves the link alone.

Expected: status 0, with every member saved.

Observed: status 2, "differs ... in: shared input latest/rain.txt (modified)".

## Cause

MemberRunner::CheckInputUse reports every target that resolves to a file that was read, by whatever path.

## Fix

A file is an input under a link's name only if the member has opened or entered that path. Otherwise it is a listing, so
a change causes a check of a saved unit, which covers `realpath`.

## Cost

None known; not measured.
