# Time limit of further node sends no signal

Class: other. Found by: a tester (members).
Test: `tests/cases/bugs/checkpoints/time_limit_of_further_node_sends_no_signal.sh`.

## Symptom

The end of the second node's allocation sends no checkpoint signal.

## Cause

Only the first node was asked whether its host ends.

## Fix

The first node asks all of them at each poll, and the signal goes to the processes of every node. The attempt counts as
preempted.

## Cost

A round trip to each node at each poll, with `--checkpoint-signal`.
