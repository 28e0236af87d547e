# Checkpoint has open file of further node

Class: wrong answer. Found by: a tester (members).
Test: `tests/cases/bugs/checkpoints/checkpoint_has_open_file_of_further_node.sh`.

## Symptom

A restart file that a rank on the second node is writing is stored.

## Cause

Only the first node was asked for open and abandoned files.

## Fix

Every node is asked, before and after the copy; a silent one prevents the checkpoint. Writable mappings count as open. See
../../checkpoints-on-several-nodes.md.

## Cost

Three round trips to each node for a checkpoint.
