# Refused resume replaces stored input

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/refused_resume_replaces_stored_input.sh`.

## Symptom

The user overwrites a shared input of a finished table run, and repeats the command, which is refused. The user then
repeats a member with `rerun`, which uses the output directory's copy of the old version.

Expected: the refused command changes nothing, so `rerun` says "identical", as it did just before.

Observed: the refused command has deleted the old version from out/shared-inputs. `rerun` uses the new version, and
reports "differences in stdout".

## Cause

The launcher calls InstallTableJob and StoreInputFiles (cli/launch/table_options.cc) before the master compares the
shared inputs. They replace table.bin, and remove the copies that the new one does not name.

## Fix

The launcher keeps the table that the log describes in table.previous/, and only proposes a TableUpdate. The master
checks it against the recovered log, commits it, and then removes the old table and its stored inputs. Until then,
readers use the old table.

## Cost

Both versions of a changed input are stored until the commit.
