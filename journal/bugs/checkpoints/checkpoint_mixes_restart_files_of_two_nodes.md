# Checkpoint mixes restart files of two nodes

Class: wrong answer. Found by: a tester (members).
Test: `tests/cases/bugs/checkpoints/checkpoint_mixes_restart_files_of_two_nodes.sh`.

## Symptom

A committed checkpoint has day 2 of one node and day 3 of the other.

## Cause

Only the first node's observer had the commit rule.

## Fix

Every node has the rule, and `NodeCommit` freezes the others before the commit file is written. See
../../checkpoints-on-several-nodes.md.

## Cost

While a checkpoint is due, the model waits up to 100 ms before it writes its commit file.
