# Summary combines series with other labels

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/python/summary_combines_series_with_other_labels.sh`.

## Symptom

A function of metacomm.map returns a window of a hydrograph, flow[start:start + 2], whose labels are its days. A summary of
the windows that start on days 0 and 5 averages day 0 with day 5, without a refusal or a warning. Windows that start on days
1 and 5 are refused.

## Cause

list_coordinates (python/metacomm/_fields.py) saves no coordinate for the labels 0, 1, ..., and FindMisalignment
(src/export/netcdf/result_survey.cc) takes a member without a coordinate for one that agrees.

## Fix

FindMisalignment gives a Series without its coordinate `index` the labels 0, 1, and so on. That also covers earlier results.

## Cost

None.
