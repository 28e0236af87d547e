# Preflight truncates sample of sorted table

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/clusters/preflight_truncates_sample_of_sorted_table.sh`.

## Symptom

`preflight` stops within its sample, and projects from the first rows alone: 94 s for a job of 156 s, or in the test 154
s for one of 15 s.

## Cause

The trial decided again after each result whether the sample was short enough to await, so it ended as soon as the mean
duration rose.

## Fix

A trial that has begun to await its sample does so until the sample is complete, or until `--wait`.

## Cost

A trial whose first members are short and whose later ones are long takes longer, at most `--wait`.
