# Unpack refuses own bytes

Class: other. Found by: work on the code (MPI).
Test: `tests/cases/bugs/mpi/unpack_refuses_own_bytes.sh`.

## Symptom

Rank 0 receives packed MPI_BYTE data from a stand-in for ppc32, and never unpacks it. It then packs bytes of its own,
and MPI_Unpack refuses those.

Expected: exit status 0.

## Cause

A packed buffer does not record the origin of its bytes, so the process has one flag for all its buffers.

## Fix

Where the sites declare unlike ABIs, each packed byte now has its origin ([the rule](../../mpi-opaque-bytes.md)).

Before that: Open (K58): a program may copy a buffer and unpack it in other portions, so each byte would need its own mark. Two designs
were rejected without being built. A mark in the buffer doubles packed bytes, which overflows buffers that are sized
without MPI_Pack_size. A table of address ranges misses a memcpy, and then accepts foreign bytes. No rule outside the buffer can
do better: a program that copies the received bytes away, and back after its MPI_Pack, makes the script's calls with the
script's addresses and contents, and must be refused. To avoid it: pack
MPI_UNSIGNED_CHAR instead, or set `portable_bytes`.

## Cost

Unknown.
