# Removed ledger gives gpu to two members

Class: wrong answer. Found by: independent test of members.
Test: `tests/cases/bugs/resources/removed_ledger_gives_gpu_to_two_members.sh`.

## Symptom

After `/dev/shm` is emptied, two running members have one GPU.

## Cause

The claims were only in the removed file.

## Fix

A claim of GPUs also counts those in removed ledgers that the agent's other processes have open.

## Cost

Each claim of GPUs lists the descriptors of the agent's processes.
