# Store directory exposes private results

Class: security. Found by: a tester (members).
Test: `tests/cases/bugs/privacy/store_directory_exposes_private_results.sh`.

## Symptom

Another user reads every stored field in a `store_directory` on a scratch file system.

## Cause

The store had the default modes, and any existing directory was used.

## Fix

A gateway creates the store with mode 0700 before it uses it for fields or checkpoints, and refuses one of another user.
Agents' directories share that code.

## Cost

A colleague can read such a store only after a `chmod`. An existing store keeps its mode.
