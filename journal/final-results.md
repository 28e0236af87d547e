# Final results of a study

docs/internals/planner.md describes the design.

## Problem

Release 0.5.0 derived `saved` and `provisional` from the log and the current study. That set shrinks only between commands. An append, or another
`allow_failures`, made saved rows provisional again, and a stochastic model then replaced them with status 0. One rule of the derivation was also wrong for two
summaries. Seven scripts showed it. The simulation had missed all, because it forgot the saved rows at each edit, and had one summary for each stage.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| No repetition ever replaces a result | The loss of one site stops every stochastic study, although nobody has seen those rows as saved. |
| Each result that precedes a command is final | It needs no record, but a live append or a retry then has the same effect on all provisional rows. |
| The master derives the final rows under the previous study | A moved master, or the one after a crash, lacks that study. |
| **The master logs the final units, and readers show only those as saved** | Chosen. The log can then refuse a withdrawal, whatever the planner derives. |

Two states were not enough. An append makes every selected row of its group wait, and may displace it. If those rows became provisional, the discard of their partial
would replace the ones that are still selected. So they are *conditional*: only other inputs or another selection withdraw them.

A retry covers only what follows from its own units. Otherwise `metacomm retry` after a refused append would permit what the append was refused.

For a standard output with times, the saved result could have stayed, with the repetition only lending its blobs. Every reader of stored fields would have needed that mapping.
The worker keeps the saved text instead.

## Costs

- A row is shown as saved up to 100 ms later, or up to 20 times the duration of the search in a large study.
- The log gets up to ten small records a second, and its state a set of ranges.
- The planner hashes every field of a stage that has stored ones.
- A suspected site's partials are still withdrawn at once. That costs executions, and replaces only provisional rows.
