# Summary mixes nested arrays

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/results/summary_mixes_nested_arrays.sh`.

## Symptom

A C++ result has the flood peaks of two gauges, std::array<std::vector<double>, 2>. The number of peaks at a gauge
differs between the members. Every peak is 1 at the creek and 100 at the river. The user summarizes the field.

Expected: a refusal, or statistics in which no element combines the two gauges.

Observed: status 0. The second element has the minimum 1, the maximum 100 and the mean 50.5: it is a peak of the creek
in one member, and of the river in the other. A vector of structs with a vector, or nested mc_array, takes the same
path.

## Cause

ResultLayout::BuildNode (export/result_layout.cc) joins the inner arrays into one ragged variable, and puts their
lengths in NAME.count. FindMisalignment (export/netcdf/result_survey.cc) does not compare those lengths.

## Fix

`summarize` refuses members whose inner arrays differ in length, also with `--by-position`.

## Cost

One more pass over the results of a field with nested arrays.
