# Manual site program replaces table worker

Class: crash or hang. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/manual_site_program_replaces_table_worker.sh`.

## Symptom

A table run has a manual site with its own `program`, as for another architecture, and `metacomm node` starts its host.
CONTROL=1 leaves `program` out.

Expected: the site's program runs once for each row, with that row's cell, and the job completes.

Observed: the host executes the site's program as the worker, with the arguments "table-rank <hexadecimal>". It exits
with status 2, and the run waits for ever.

## Cause

ConfigureTableRun in src/cli/launch/table_options.cc clears site.program only in its own process. StartNode in
src/launcher/supervisor/manual_start.cc reads the configuration again, and GetRankCommand replaces the word "metacomm"
of the table's worker command.

## Fix

`GetRankCommand` never replaces metacomm's own command.

## Cost

None.
