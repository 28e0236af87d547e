# Checkpoint ignores input of further node

Class: wrong answer. Found by: a tester (members).
Test: `tests/cases/bugs/checkpoints/checkpoint_ignores_input_of_further_node.sh`.

## Symptom

A checkpoint survives the correction of an input that only the second node has read.

## Cause

It listed only the first node's inputs.

## Fix

`CheckpointSession::SaveCheckpoint` takes the snapshot of every node.

## Cost

A member starts again if its first node lacks a file that another node has read.
