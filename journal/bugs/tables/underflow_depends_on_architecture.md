# Underflow depends on architecture

Class: other. Found by: an independent tester.
Test: `TextReaderTest.UnderflowDoesNotDependOnTheRangeOfLongDouble`.

## Symptom

With type=double, ppc32 refuses 1e-400, which x86 rounds to zero.

## Cause

An underflow was recognized by parsing a long double, whose range differs.

## Fix

strtod decides it.

## Cost

None.
