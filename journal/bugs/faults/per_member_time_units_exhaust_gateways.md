# Per member time units exhaust gateways

Class: crash or hang. Found by: a trial (sizes and limits).
Test: `tests/cases/bugs/faults/per_member_time_units_exhaust_gateways.sh`.

## Symptom

Promise: gateways do not saturate and stall the sites; a partitioned site only delays its results;
per-member coordinates are supported. docs/performance.md bounds a gateway's memory at 512 MB.

Expected: 12,000 members whose NetCDF time axis is in "hours since" their own start pass a link after a cut, and no
gateway needs more than 1 GB for these 4 MB of results.

Observed: a gateway takes over 1 GB within seconds of the cut's end, and memory grows with the square of the member
count. Without a cut, the rate falls from 430 to under 70 members per second by member 24,000, gateways take 1.5 GB, and
finished units are re-issued.

## Cause

Each distinct units text is a new result type. StreamTypes::AddDefinition in src/gateway/compression/stream_format.h
copies the map of all types for each new one, every queued group keeps its own copy, and StreamTypes::AddTo visits all
types for each group, at both ends. Confirmed by the control.

## Fix

A compressed stream models at most 256 types. A sender relies on its latest 256 definitions only, so a relay prunes the
others. In the script, the largest gateway took 83 MB. The master's log state still has every type.

## Cost

Results of further types are compressed as bytes.
