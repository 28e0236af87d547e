# A stage is a table run

## Problem

A stage must have every option and promise of a table run: 28 options, the table reader, staging, checkpoints, checks, observed
files, and five readers. A second implementation would have drifted from the first at once.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Keys of a stage | Turn TOML into a command line for CLI11; or one list of options that both read | The list, `ListTableOptions`. A command line loses each key's line and type. The five resource options were added to the list later, and became keys with no change to the parser. |
| `{STAGE.FIELD}` | A second template language; or further columns | Further columns after the table's, which the worker fills. Widths, PEST fields, escapes and the check for shell metacharacters apply as they are. Only a group's argument lists needed new code in the stager. |
| Stored form | A new file; or `table.bin` with another signature | `table.bin`. Mirroring, appends, adoption and the previous table needed no change in the launcher. Stages with equal rows share them, in memory and in the file. |
| Readers | Teach each reader about studies; or renumber the log | `ResultReader::RenumberUnits` shows one stage's rows as the units of a table run. Exports only gained three statuses. |
| An array that a later stage names | Write the file again from its numbers; or keep the file | Keep it, as a further output with the same `store`. No writer could restore a NetCDF file's other variables. The price is that both are stored, and that a new reader repeats the stage. |
| Workers | One runner that is rebuilt for each stage; or one for each | One for each, so a change of stage costs nothing, and each keeps what it has learned about its files. A worker then has a reaper for each stage that it has run. |
| A trial | Cut the tables; or mark rows | Mark them, with a condition on an added column. Cutting changes `{unit_id}`, and so the files that it names. |

## What an edit repeats

A table run keeps its saved results under `--accept-changes`, while a study promises the results of a new run. The first design kept them
after a change of code, so that the fix of a crash in one event would not cost a week of the others. It told code from data by the executable
bit and the extension, and gave the old model's numbers with status 0. Now everything that a stage uses repeats it.

Observed files needed more than a checksum. The first file that a worker reports is not reported again for another stage, so the stage of a batch
does not tell who has read it; workers now report each pair of file and stage. And a revision forgot all files, so an edit that followed another one
was not noticed for a stage that had kept its results. The revision now logs those files again.

Only the cells that a stage uses are in its input, so an edit of `friction` repeats the 2D model and not the runoff.

## What failed

- The first worker held all upstream files of a member in memory, as it does those of `--input`. A group has no bound on their
  total, so they are now read one at a time, as the scratch directory is filled.
- It also staged them like the entries of a directory, which leaves out a file that is a declared output. A hot start, which
  updates its state in place, got no state.
- Finding the reader's ABI asked the master for a small shared program, which the master has only inline. The worker died.

## Cost

Reading a study of a million rows in four stages took 5.9 s of processor time and 221 MB (one run, `-O1`, a loaded machine). Each stage
parses the table again, since the names that it uses help to find the header. That is the first thing to shorten.
