# A revision has one environment at each site

## Problem

Release 0.4.0 compared one unit whenever variables differed. That gave three wrong answers with status 0: a resume with side
effects could not be compared, a site's variable changed only the units that were not sampled, and a Slurm prolog changed
a variable between two attempts of one member. In the other direction, any unread variable discarded every checkpoint.

What a program reads cannot be observed, since `getenv` makes no system call.

## Options

| Option | Outcome |
|---|---|
| Refuse every difference | Each new shell differs in a few variables, so ordinary resumes would be refused. |
| Refuse only the variables that the code names | An installed library, or a computed name, still mixes values. |
| Restore the first values, silently | Right, but a deliberate change is ignored. |
| Restore them, and refuse if the user's code names one that differs | Chosen. Within a site the scan only selects between two right answers. |

Of 22 variables that shells and modules change, a small Fortran executable names none and pandas five, so installed
packages are not scanned.

## Decisions

- **The agent's variables are recorded, not the worker's.** A wrapper that exports `WORK=/tmp/$$` names its own variable,
  and would be refused at its second start. So wrappers and `live_variables` can still make many contexts, and each
  is checked.
- **The master decides, and the worker restarts.** An agent does not know the revision. Only the workers that start before
  the first verdict of a launch restart, and only if a variable differs.
- **A record without results does not bind.** Otherwise the commonest correction, a forgotten `module load`, would be
  ignored. A checkpoint does bind it, unless a named variable differs.
- **Absolute paths may differ between sites.** `BASIN=/data/basin` in a `command_prefix` is the documented way to find a
  site's data, and the files themselves are compared.
- **Search paths and the locale are never refused.** Most wrappers name `PATH`, and static executables name `LANG` and `TZ`.
- **The values are encrypted.** Mode 0600 does not survive the publication of an output directory as an archive. Removing
  the file at the job's end would leave a later `retry` or appended rows unprotected.
- **A thread count is part of the context,** but not of the record: `cores_per_worker` may change at a resume. A count of 1
  is omitted, so that stored contexts and checkpoints keep their ids.

## What remains

- Between sites, a variable that only unscanned code reads is compared by one unit.
- A host without the values or the key falls back on that comparison, which a job with side effects may be unable to make.
- A Python `Pool` gets no recorded value. Its later calls may name any variable, so a restored value could be the wrong one. A
  change in one that a function names is refused.

## Cost

Each agent writes one small file for each distinct environment. A variable that a member needs anew in each allocation,
such as a token, must be declared.

`environment_checker_test.cc` checks on 500 seeded histories of launches that the results of one revision and site have one
environment, and that no worker gets another value of a named variable than its shell had.
