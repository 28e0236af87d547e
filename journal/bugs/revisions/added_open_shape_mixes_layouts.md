# Added open shape mixes layouts

Class: missed refusal (regression). Found by: a tester of the check of lengths.
Test: `tests/cases/bugs/revisions/added_open_shape_mixes_layouts.sh`.

## Symptom

A resume that added `shape=N` to a grid was accepted, and saved later grids as flat series. The summary was refused.

## Cause

`shape=N` was hidden from the comparison of every output.

## Fix

It is hidden only for the outputs whose lengths are compared (`MayBeSeries`).

## Cost

A self-describing file with `type` and no `format` or `variable` still counts as a possible raw array, so the mixture can arise there.
