# Differing site is accepted as noise

Class: wrong answer. Found by: a trial (files of members).
Test: `tests/cases/bugs/agreement/differing_site_is_accepted_as_noise.sh`.

## Symptom

The ssh site's copy of the rainfall factor is twice the master's, so all of its results are off by 100%. Two models run
in turn. The first has a relative noise of 1e-4 from run to run, as a threaded single-precision sum has. The second is
deterministic, and compares the hour with the storm duration 3.0 of its row.

Expected: status 2, or at least a message that names the site.

Observed: status 0 and no warning for both models, with about half of the results doubled.

## Cause

Reproduction::AddExecution drops a field that repeats worse than 1e-6, whatever the size of the difference.
CompareWithScaling drops a field that the factor 1.000001 changes much, as when 3.000003 adds an hour of rain. If no
field is left, the verdict is kAgreed with an empty message.

## Fix

Variation between executions explains only 30 times its size. An element that varies by over 1e-3 cannot be told from a
run time, and is reported. After a large effect of the first scaling, up to two more scalings show whether that was a
threshold, which explains only the result on its other side.

## Cost

Up to two more scaled executions for a field that reacts strongly, and at least four repetitions before a noisy field
fails a site.
