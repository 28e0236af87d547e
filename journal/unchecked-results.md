# An unchecked site is no verdict

## Problem

The check accepted by default. A `mkdir`, a cut, a dry first row or a master's restart each let a site with other results through, with
status 0. Tables and studies had two state machines, and the study's lacked the peer, the further units and the retries of the table's.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What is an unchecked context? | Pending, with retries. At the end of a round its record has an infinite difference, so every reader sees its results as disputed. | `kFailed`: each resume would be refused before it could check again. A flag in the master's memory: `verify`, `retry --disputed` and Python could not see it. |
| When does an impossible check end the run? | At its end, with a message from the first failures on. At once only for binary files, and for a resume without a possible peer. | Always at once: an outage of a licence server at both sites looks like a `mkdir`. |
| Sites that differ only in variables | Are refused too, unless those are `live_variables`. | Accepting them: `RAIN_FACTOR=2` in one `command_prefix` is such a difference. |
| A checked context finds other files, and no unit can be repeated | It stays trusted, with a warning. The observer refuses replacements. | Refusing: removing the inputs of finished members is ordinary work. |
| What is informative? | A value in each field. A context with dry fields stays pending, and its agreement is logged. | Any nonzero number: an echoed parameter hides a dry grid. Checking again after `kAgreed`: the log has forgotten that context's units by then, so a failure could not dispute them. |
| A dry agreement, with side effects | Later informative batches are held. The end accepts it in any case. | Refusing if an informative result was saved meanwhile: a short job whose unit 0 is dry would fail by chance. |
| Dry cells in a count sketch | Subtract what the unpaired cells can explain. | Counting a dry cell as 0: 2% of dry cells in water levels of 300 m are then a difference of 14%. Buckets of neighbouring cells: every row of a grid has an edge. |

## What the seeded test found

`SeededContextCheckerTest` runs tables and studies with dry units, side effects, failing executions, lost answers, a lost site and master
restarts. It passes 10,000 seeds, of which the suite runs 200. Early versions refused equal sites in four ways:

- A new master took no idle context for a peer, since it had heard no batch of it. It now probes them.
- A search counted all its candidates as examined, although only the first informative one had been tried.
- A stage whose row waited behind another stage's held row lost its last attempt.
- So did a stage whose failures were followed by another stage's wait for a lost site.

An older case showed a fifth: a site that finished while the host of its check was being declared dead had no unit left to hold. The
last run of that unit is now held again.

## Not done

- No further units are sampled during the run, so a difference that only large floods have still passes.
- A check has one host, also for a member of several nodes.
- The real models of [context-check.md](context-check.md) were not measured again with the rule of the last digit.
