# Htcondor absent node stalls large members

Class: hang. Found by: comparison with the sources and manuals of the batch systems.
Test: `tests/cases/bugs/clusters/htcondor_absent_node_stalls_large_members.sh`.

## Symptom

The large nodes of a pool join late, and members that need them never run.

## Cause

The bound on memory that a refusal sets never rose again.

## Fix

A bound that excludes a waiting class is dropped after `idle_timeout`.

## Cost

An impossible size is requested again once in each `idle_timeout`.
