# Big endian times are saved swapped

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/python/big_endian_times_are_saved_swapped.sh`.

## Symptom

A function of metacomm.map reads the times of a big-endian file with numpy.frombuffer(data, ">M8[s]"), and returns them.
2020-01-01 is saved as a day of the year 2007305087, without an error. Durations (">m8") are swapped alike. Big-endian
numbers, and the same times in a Pool, are right.

## Cause

annotate_times (python/metacomm/_fields.py) views the array as native int64 without converting its byte order.

## Fix

annotate_times converts the array to the native byte order first.

## Cost

None.
