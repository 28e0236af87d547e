# Rules for the last known wrong answers

## Problem

The first studies left eight ways to a wrong number, or to a check that said less than it seemed to. None had a test. Each now has one that
fails on the earlier build.

## Decisions

| Case | Chosen | Rejected |
|---|---|---|
| A study accepts changes, and a variable differs that no stage names | Refuse, with the `live_variables` line and `--recompute`. | Repeating all stages is right too, but a variable of an editor or of a batch prolog would discard weeks of results. Keeping the recorded value ignores what the user has changed. |
| A site's own program or file of a finished stage has changed | One worker of each site compares the logged files, and the job's end waits for that. | Repeating a row of each stage needs its deleted inputs, and one row may not depend on the change. Sending the list to every worker costs a `stat` for each file and worker. |
| A crash follows a revision's record | The next master logs the kept files again. A last record shows that they are complete. | Logging them first leaves records of a revision that may never begin. |
| Lost data of a member with side effects | The result is withdrawn before the member runs again, or the user's `retry` does that. | Never dropping a repetition needs a further durable state, and replaces a result that may be shown as saved by then. A private copy of every written path is a file system of its own. |
| Further nodes | Each node takes its own token, with the execution's id. | Never copying such units idles them for `site_autonomy` in each outage. Asking the first node for each write fails on a node's own disks. |
| Stages with side effects in a check | Side effects are logged by stage. Such a stage is checked with a held row, and the others with saved rows. | One held unit for the whole study, which could be a fold. |
| Other `cores` in a later call of a `Pool` | They are part of that call's identity. | A check needs a new context, so a restart of the job in the middle of a script. |
| A moved master's file at another path | What it reads before its ensemble must have logged contents. | The same rule for later files refuses every unit's own input file. |

A continuous exchange of the nodes' inherited epochs was a wrong first design. A node takes a higher epoch for a grant, and a grant lets it
replace a token of a later generation. So only the master's grants are passed on, and the epochs are made equal at the end.

## A start with two of three sites

After a stop, no vote can be proved, since a disk does not show a rollback. Requiring all three disks is the only exact rule: two launches that each lack another
site share only the origin. But it blocks every start during an outage of a median 22 hours. A new run has no results to lose, so it starts with two sites.

Letting a resume go on too, if the origin's log was the latest at the stop, was built and undone. A restored backup has that marker as well. With both other sites down in
turn, it would have replaced the results of a later launch without a command. `recover` is the declaration that the disk is current.

## The second list

| Case | Chosen | Rejected |
|---|---|---|
| A stage's temporary data is too large to keep | A held row, as for side effects. A saved row without its stored fields is used only at the end. | Holding the first row of every stage costs three further executions of it on the critical path, also where a saved row will do. |
| A resume with side effects has lost its recorded variables | Refuse, with the `live_variables` line. | Naming it as unchecked mixed two values with status 0. |
| A moved master's later file with another name and path | At the end, the audit and the replay have repeated every call. An unread file of the origin's master, beside an unknown one, is a refusal. | Refusing at once fails each unit's own input file. Refusing after the audit fails inputs that the origin had made but not leased. |
| A replica's log is damaged during the run | Each follower is scrubbed with the master. One that makes no progress for the holder timeout is named, and not awaited. | Awaiting it lets one hung disk hold the end of a finished run. Awaiting every record makes the end wait for a spare's catch-up. |

The origin's master logs its files when it makes inputs. One that it first reads after its last input has no logged contents, and is not compared; no saved result depends on it,
unless it plans a further round, whose inputs log it.

## Open

`text_of_link_is_no_input` has a case in `bugs/`. [unchecked-results.md](unchecked-results.md) closes the two cases of unchecked sites.
