# Observer stops fortran model at each rewind

Class: other. Found by: tester, last repairs.
Test: `tests/cases/bugs/repairs/observer_stops_fortran_model_at_each_rewind.sh`.

## Symptom

A Fortran model rewinds and rewrites a scratch unit in each time step. gfortran calls ftruncate each time, and the
observer now stops the member at every such call, although the file was not opened to append. With 10,000 calls, a
member of 0.16 s took 0.7 s.

Expected: the number of stops does not grow with the number of time steps.

## Cause

The observer stopped at every `ftruncate`.

## Fix

On 64-bit hosts it stops only for a length of 0.

## Cost

A truncation to another length, of a file that is open to append, does not make the job's end wait for that attempt.
