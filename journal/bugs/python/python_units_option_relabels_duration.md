# Python units option relabels duration

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/python_units_option_relabels_duration.sh`.

## Symptom

A function of metacomm.map returns the time to peak as a datetime.timedelta of 3 hours. The script documents its fields
with units={"peak": "m3 s-1", "time_to_peak": "hours"}.

Expected: the export says 3 hours, in any unit, or the option is refused.

Observed: no error. The NetCDF export and to_xarray() have time_to_peak = 10800000000 with units = "hours". Only
results["time_to_peak"], which reads a private attribute, gives 3 hours.

## Cause

annotate_times (python/metacomm/_fields.py) stores microseconds, with the units "microseconds".
bindings/python/schema.cc then replaces a field's units by those of the option, also if the field is a time or a
duration.

## Fix

The option `units` does not apply to a time or duration, whose units say what its integer counts.

## Cost

Further units of a run of 0.3.0 with such a field fail, since its saved results have the other label; use
`recompute=True`.
