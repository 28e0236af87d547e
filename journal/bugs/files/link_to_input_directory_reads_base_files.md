# Link to input directory reads base files

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/files/link_to_input_directory_reads_base_files.sh`.

## Symptom

The shared input has the link model/forcing -> ../rain, and --input gives each member its own directory ./rain. The
model reads model/forcing/*. The working directory still has the ./rain of a trial.

Expected: a link that leads to an --input stays a link, so each member reads its own storm; or a refusal.

Observed: A shared link to the target of a directory --input (model/forcing -> ../rain) becomes a copy of the working
directory's old ./rain: status 0, and 4 of 4 members use the trial's storm. With equal file names the members fail
instead.

## Cause

scratch_directory.cc AddLinks: is_needed looks for link.destination in own_files_, which has no directories.

## Fix

A link also stays a link if it leads to a directory that an `--input` gives to the member.

## Cost

None.
