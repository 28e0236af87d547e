# Kill on further node is not noticed

Class: wrong answer. Found by: a tester (members).
Test: `tests/cases/bugs/resources/kill_on_further_node_is_not_noticed.sh`.

## Symptom

A SIGKILL from outside ends a process on the second node, and the partial output is saved.

## Cause

The further node's report lacked the signal.

## Fix

It has the signal, and the attempt is interrupted whatever its status.

## Cost

None.
