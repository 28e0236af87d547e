# A Pool's checks use the unit of an open call

## Problem

A script may rewrite a file between two calls of its `Pool`. Release 0.4.0 checked a late site or a resume with one of the first
saved units, whose call had long returned, so the repetition read another version. That refused a correct site, refused a resume from
another shell, and let a wrong site pass as noise, because its repetitions differed from each other.

## Options

| Option | Outcome |
|---|---|
| Pause after each call | With 4 s, the correct site was still refused in one of three runs. The choice of the unit matters as much as the wait. |
| A log record that closes each call, after its checks | Designed, and not built. It costs every call a second commit. Its other purpose, the wait for a second execution, went with the fences (fences.md). |
| Hold the late site's first batch, as for units with side effects | Chosen. A call cannot return while one of its units is unsaved, so the held unit keeps it open, through a restart of the master too. No record is needed. |
| On a resume, check during the first repeated call | Not built. Every replay from another shell would have to start the job, perhaps after a queue wait, although a recorded environment gives it the old variables anyway. |
| On a resume, use no saved unit of a closed call | Rejected: most Pools change no file, and would lose the check that refuses a changed directory. |
| Use one, but only if it has the same inputs | Chosen. The repetition reports what it has read. A difference counts only if the job has used one version of every file. |

## Cost

A late site that differs costs one call three more executions of one unit. A resume of a Pool whose files change, with a declared
live variable or another operating system, is named as unchecked unless the unit agrees anyway.

`ContextCheckerTest.LateSiteOfAPoolExecutesOnlyUnitsOfTheOpenCall` checks the invariant in 40 seeded histories.
