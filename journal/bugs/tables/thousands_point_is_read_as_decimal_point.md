# Thousands point is read as decimal point

Class: wrong answer. Found by: an independent tester.
Test: `TextReaderTest.PointAmongIntegersIsAmbiguousBetweenSemicolons`.

## Symptom

Between semicolons, 1.200 beside 950 is saved as 1.2.

## Cause

FindDecimalMark chose the point for any text without a comma.

## Fix

CheckThousandsPoint fails the member, and names decimal=, if nothing shows the mark.

## Cost

A text with semicolons is read once more, up to its first decisive number.
