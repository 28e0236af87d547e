# System file upgrade during run is missed

Class: wrong answer. Found by: work on the code (members).
Test: `tests/cases/bugs/files/system_file_upgrade_during_run_is_missed.sh`.

## Symptom

K17. A package's program or data file below /usr is upgraded during a run. One revision has results of both versions,
with status 0.

## Cause

The system's directories were exempt from every rule.

## Fix

The size and modification time of each such file that a unit reads are a listing, so a change causes a check of a saved
unit. `/etc` stays exempt, since its files differ between hosts and change during correct runs. Bytecode counts as its
source, temporary files are a unit's own, and a container's files come from its image.

## Cost

One `lstat` for each system file that a unit opens, and one entry in the log for each such path.
