# Difference outside sample is accepted

Class: wrong answer. Found by: work on the code (agreement (K19)).
Test: `ValueSampleTest.EveryElementOfALargeFieldCounts`.

## Symptom

A site changes a few cells of a large grid, and agrees.

## Cause

Only 16,384 values of each field were compared.

## Fix

A larger field also has a count sketch of all its elements, with 4,096 buckets, which estimates the same relative L2
difference. A bucket is left out if its number of missing values differs.

The rest of K19 is inherent: a difference below `result_tolerance` is accepted by definition, and one in other units
than the compared ones is found only by repeating all.

## Cost

A check reads every element, and sends about 80 kB more for each large field.
