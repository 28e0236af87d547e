# Symbolic link in shared input reads base file

Class: wrong answer. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/symbolic_link_in_shared_input_reads_base_file.sh`.

## Symptom

The model's directory has the symbolic link fort.10 -> parameters.txt, as is usual for Fortran models. A template fills
parameters.txt, and the model reads it through the link. A second template is read directly.

Expected: each member computes with its own row, as in a serial loop over `cp -a` copies; or a refusal.

Observed: status 0 without a warning, and every member has the roughness of the base file. The same happens without
templates if the wrapper rewrites parameters.txt.

## Cause

SelectTree in table/member/staging/named_files.cc follows links, so fort.10 is staged as a separate file with the base
contents. InputUse::FindWrongTarget accepts that, since another of the member's files was read.

## Fix

A symbolic link that stays in its source directory, or leads to a template, an `--input` or an output, is staged as a
link. What it leads to is still listed under its name, so the log's attributes are unchanged. Links inside a directory
of `--input` are still followed.

## Cost

None.
