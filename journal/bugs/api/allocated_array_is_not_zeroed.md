# Allocated array is not zeroed

Class: wrong answer. Found by: a trial (core).
Test: `tests/cases/bugs/api/allocated_array_is_not_zeroed.sh`.

## Symptom

Each unit counts 640 events into a variable-length histogram of 64 bins from mc_allocate, as with calloc. Before that it
uses and frees a work array. There is no fault.

Expected: every bin of every saved result is 10.

Observed: status 0, and bins 6 and 7 of every 8 hold remains of the freed work array, in every saved result.

## Cause

Arena::Allocate (datatype/packing.cc) value-initializes a std::vector<std::max_align_t>. That sets only the members, so
on x86-64 the 6 padding bytes of the long double keep old heap contents, which fill_n then copies to bytes 26 to 31 of
every 32. TemporaryArrays in metacomm/layout.hpp and Schema::memory_ in bindings/python/schema.cc have the same pattern.

## Fix

`Arena` and `TemporaryArrays` keep blocks of bytes, which value-initialization clears entirely. The Python schema's
buffer is written before it is read, and needs no change.

## Cost

None.
