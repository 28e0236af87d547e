# Output behind link is another units

Class: wrong answer. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/output_behind_link_is_another_units.sh`.

## Symptom

The wrapper links the project's output directory into its scratch directory, as it links the data. The model writes
output/flow.txt, which is the declared output. Four workers run at once.

Expected: a refusal, or each member's own value.

Observed: status 0 without a warning, and most members are saved with another member's value.

## Cause

The worker itself reads the declared outputs, in OutputCollector::CollectOutputs. It follows links out of the scratch
directory, and is not traced, so FileRules sees a write without a read.

## Fix

The worker passes the outputs that lie outside the scratch directory to the observer as reads, after it has collected
them.

## Cost

One more listing of the outputs for each member.
