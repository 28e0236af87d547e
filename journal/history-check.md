# The history check of release 0.5.0

## Problem

The earlier histories ([fault-testing.md](fault-testing.md)) covered tables, programs and MPI. Of a study they compared only the final files, with a
deterministic model. That hides a result of the wrong execution, and says nothing about what a reader saw during the run. No history had resources,
`metacomm takeover`, a `Pool` with stored fields, or small stores. This check was written from the brief and the manual, by someone who had not written the code.

## Method

`tests/history/sweep.py` runs five scenarios for each seed, on emulated hosts with real processes: a table and a study at three sites, both again at two
sites, and a `Pool`. Each has four steps. A step kills, erases or cuts off a site or a host, purges a store, or kills processes; at three sites it does so inside a pause, drain, retry,
append, cancellation or exclusion. A client at each site exports in a loop meanwhile.

Each execution draws a random *token*, and records it with the sum of its inputs' tokens, its host and its resources. The study selects rows by their tokens, groups them, and
summarizes them twice. So each final number names the executions that it came from, and the checks need no reference run. One seed in four has a deterministic model, one in three side effects, one in three
expiring allocations, and two in three stores of 200 or 400 kB for up to 2.2 MB of temporary data.

`tests/test_sweep_checks.py` doctors a record for each new check, and for those of additions and checkpoints. The other checks had such tests.

## Promises

A check in **bold** is new. The files are in `tests/history/`.

| Promise | Source | Check |
|---|---|---|
| A saved result is durable, and a restarted master resumes from its log | Brief | `check_durability`, `check_resumption` |
| Each unit has exactly one outcome, from one execution of its input | Brief | `check_single_outcome`, `check_completion`, `check_exact_values` |
| Messages arrive in order, once | Brief | `check_order`, `check_answers` |
| Values are exact, or refused | Brief | `check_exact_values`, `check_refusals` |
| Re-issue within the bound, without false deaths | Brief | `check_reissue_bound`, `check_restart_bound`, `check_no_false_deaths` |
| A cut-off site loses no result | Brief | `check_no_lost_work` |
| An outage fails no good unit | fault-tolerance | `check_failures`, `check_exit_statuses`, **`check_study_exit_statuses`** |
| A revision has one program and one set of inputs | fault-tolerance | `check_one_experiment_per_revision`, `check_retries` |
| A steering command with status 0 is never lost | fault-tolerance | `check_steering`, `check_confirmed_exclusions_last` |
| One failed site does not stop the others | fault-tolerance | `check_progress`, `SiteScenario.expect_saving` |
| The saved execution is the last to write the unit's files | fault-tolerance | **`check_saved_execution_writes_last`** |
| The loss of the master's host replaces no result | takeover | `check_no_replacement` |
| Nor does that of a site, when the master changes sites | site-outages | `check_read_results_are_final`, **`check_only_provisional_rows_change`** |
| A cut-off site confirms no command | site-outages | `check_cut_off_site_confirms_nothing` |
| `takeover` keeps what its site has, and lists and keeps the rest | site-outages | **`check_only_listed_results_are_given_up`**, and the study's checks |
| `takeover` is refused while the master runs | site-outages | **`check_live_master_is_not_replaced`** |
| Only a provisional row changes, and it too is a real result | studies | **`check_only_provisional_rows_change`**, **`check_rows_come_from_their_executions`** |
| Readers, selections and groups use the final upstream results | studies | **`check_stages_follow_from_final_inputs`** |
| A summary counts each final result once | summaries | **`check_summaries_count_final_results_once`** |
| A stored field is never read as other values, and `retry --lost-fields` replaces it | stores | **`check_stored_fields_are_exact_or_lost`** |
| Temporary fields are deleted | stores | **`check_temporary_fields_are_deleted`** |
| Full stores stop the run with status 1, and a larger `store_size` continues it | stores | **`check_study_exit_statuses`**, and the scenario's timeout |
| A `Pool` repeats its results after a kill, and fetches each call's own field | stores, calibration | **`check_each_call_has_one_result`**, **`check_fetched_fields_belong_to_their_results`**, **`check_only_erased_fields_are_lost`** |
| A member gets its cores, memory and GPUs | resources | **`check_members_get_their_resources`** |
| A host is never oversubscribed | resources | **`check_hosts_are_not_oversubscribed`** |

No history checks these: quantiles, weights and return levels under faults; failed and blocked rows under site faults; members of several nodes, memory kills and priorities; the time that a fault costs;
steering commands that only the losing site of a `takeover` has confirmed; real ssh and batch systems; and power losses ([power-loss.md](power-loss.md)).

## Failures

| | Symptom | Cause | Outcome |
|---|---|---|---|
| 1 | **Wrong result, status 0.** After a two-site `takeover`, row 1 of a stage had the result of row 8. It was in the first such study that ended. | The old master had added units that the other site's log lacked. The new one gave those ids other inputs, and accepted the returning site's results. A launch guards against that with a generation, but a takeover is no launch. By reading, any job that adds units was open to it. | Fixed: each master after a takeover begins that generation. |
| 2 | A job at two sites stalled for good, after the site with the moved master had rebooted. | Its holders wait for a master's files, and the other site was never elected. | Fixed: it is elected with their pre-votes, if none of them can lead. |
| 3 | Rows that an export showed as `skipped` later ran. | The planner knew that they were provisional, and the readers could show that, but `StudyState` passed it on only for rows with results. | Fixed. `metacomm status` still counts them as skipped. |
| 4 | A study of 324 members had made 3,173 executions, and did not end. | Its results vary. Full stores released the data of replaced members, whose repetitions then discarded each other's partial summaries. | Fixed: from the eighth replacement on, the data stays. |
| 5 | A study with two full stores stayed `stalled`, with a warning that names one of them. | Probably: one site kept starting a member whose write was refused, so the planner never saw an idle job. The other started none, so it never refused a write, which the second rule for a stop needs. | Open, and in the known issues. |
| 6 | One stored file too many at the end, in two studies | One was a second execution's, probably written as the run ended. The other was not traced. | Open. It takes space, and no reader sees it. |
| 7 | `export` refused the given-up log of a site other than the first. | That copy lacks `table.bin`. | The manual says to copy it. |
| 8 | In three studies at two sites, a member ran without its cores, memory and GPUs, and twice shared a GPU. | By reading: these were site checks, and a new master knows the classes of open units only. | Open, and in the known issues. Outside failure 1, no such result was saved. |
| 9 | After `rm -rf` of a running job's output directory, the command was refused for foreign files. | A process of the old job had created `run/code` again. | Fixed: an empty directory is no foreign file. |
| 10 | One of 20 tables at three sites ended with status 3, "before this directory had all of its results". The master had moved, and no fault was active. | The output directory had the whole log. The holders stop hearing the origin at the end, and the master's supervisor then tells it over ssh that it lacks results. An ordinary `run` resumes by itself; one that has joined by `--append` does not. | Open. Repeat the command. A directed test had it in 5 of 24 runs with ssh between sites, and in 0 of 15 without. The seeds of `test_site_history.py` have neither that ssh nor an append, and had it in 0 of 45 runs. Ignoring a silence that begins after the outcome left 2 of 74. |

For 4, the planner's simulation had the same loop with 150 rows, two summaries and stores of 30 fields: in three of four seeds it had not ended after 2,500 steps, with up to 27 units for one member.
With the limit, no member had more than 10, and one of the four stopped for lack of space. Stores of 6 or 10 fields never looped. A limit of 5 was the first guess, but
studies that end by themselves reach that.

These were errors of the check:

- An export leaves out rows without a status, so a row's position is not its id.
- The job of a killed script goes on, as documented.
- On one machine, a reader of the output directory reaches the master's log during a cut.
- The older MPI scenario killed one rank three times within a task, which rightly ends the job. It now has `max_attempts = 100`.
- `check_restart_bound` read a field that a host's fault lacks, so the MPI histories with lost hosts failed for every seed.

`experiments/origin_silent_after_end.patch` is the partial fix of 10. It was not adopted, because 2 of 74 runs still failed with it.

## Runs

All on one machine of 32 cores that also ran other tests, with a load average of 60 to 350 at first, and about 20 to 60 in the last two series. The first scenarios were developed on 111db164.

| Commit | Scenarios | Histories | Faults | Failed, with the number above |
|---|---|---|---|---|
| 111db164 and later | The sweep | 72 | Over 300 | 1 to 7, and errors of the check |
| | Hosts | 12 | 26 | None |
| | `test_history.py` | 53 | Not counted | One error of the check |
| d48af1e3 | The sweep | 40 | 191 | Two: 8 |
| | Hosts | 40 | 112 | None |
| | `test_history.py` | 72 | Not counted | One: 9. Seven for an error of the check |
| **1fb30059**, with the last fixes | The sweep, seeds 1200 to 1208 | 45 | 211 | Two: 6 and 10 |
| | Hosts, seeds 57000 to 57021 | 22 | 63 | None |
| | `test_history.py` and `test_member_history.py`, from seed 57000 | 55 | Not counted | None |

The last sweep had 6,128 exports, 46 takeovers by command, 528 provisional results that a reader saw and that were later replaced, two stops for full stores, and 5,616 fetched fields.
After the fixes of 1 and 3, no history had a lost, changed or wrong result. Failures 5 and 8 did not recur in the last sweep, but nothing was done about them.
