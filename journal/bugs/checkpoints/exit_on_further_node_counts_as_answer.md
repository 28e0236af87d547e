# Exit on a further node counts as an answer

Class: wrong answer. Found by: a review.
Test: `tests/cases/bugs/checkpoints/exit_on_further_node_counts_as_answer.sh`.

## Symptom

The signal ended the first node's wrapper between two writes, and a process of the second exited with 0. The mixed files were stored, in 1 of 2 runs.

## Cause

A node that had written nothing reported a complete answer, which outweighed the other's empty one.

## Fix

Such a node reports `SignalAnswer::kUnchanged`, so the nodes' answers combine as those of one node's processes do.

## Cost

If the signal ends the wrapper, an answer only through open descriptors now also gets no checkpoint on a further node.
