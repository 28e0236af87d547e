# Generator seeded once fails site

Class: other. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/agreement/generator_seeded_once_fails_site.sh`.

## Symptom

A linked Monte Carlo model seeds its generator once in main, and each unit draws one of two failure modes. Each site has
its own site.cfg, which changes no result.

Expected: status 0, as in release 0.3.0.

Observed: A linked Monte Carlo model that seeds once in main, at two sites with their own site.cfg: a correct site fails
with status 2 (4 of 4; an earlier build and 0.3.0: 0 of 4).

## Cause

context_checker_samples.cc, SampleBatch (57d33278): a sampled result is the k-th of its process, but each repetition is
the first of a fresh one, so the draw looks deterministic.

## Fix

The check at each doubling of a site's results is undone. Only the first unit that has read a differing file is
repeated. If all units read the file, that unit is the first of its process.

## Cost

A difference that misses the reference unit and the file's first reader passes (K19). Such a model may still be refused
if only later units read the differing file; seed each unit from its id.
