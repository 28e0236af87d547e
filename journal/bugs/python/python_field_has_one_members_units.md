# Python field has one members units

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/python_field_has_one_members_units.sh`.

## Symptom

Two members of a table run simulate storms of different years. Each writes a NetCDF file whose time has the units "hours
since" its own start, as Raven does. A script reads the time coordinate with metacomm.open.

Expected: the reader gives no single `units` for members that differ, or warns, or gives each member's times.

Observed: `results["flow"].coordinates["time"].units` is that of one member, without a warning, and the values of both
are 0, 1, 2. So the other member's hydrograph is dated 10 years off. The units of a field itself behave alike. The
NetCDF export has flow_time_units for each member, and `summarize` refuses them.

## Cause

RunReader::DescribeField (python_reader/run_reader.cc) reports the units of job_layout(), which is the layout with the
lowest type id, and does not compare them with those of the other layouts.

## Fix

The reader groups the saved units by their physical units. If those differ, `Field.units` is empty, and reading the
field gives a ResultsWarning that names two of them.

## Cost

Opening such a run scans its results once.
