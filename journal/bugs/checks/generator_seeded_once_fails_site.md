# Generator seeded once fails site

Class: other. Found by: tester, site checks and histories.
Test: `tests/cases/bugs/checks/generator_seeded_once_fails_site.sh`.

## Symptom

A linked Monte Carlo model seeds its generator once in main, and each unit draws one of two failure modes. Each site has
its own site.cfg, which changes no result.

Expected: status 0, as in release 0.3.0.

Observed: A linked Monte Carlo model that seeds once in main, at two sites with their own site.cfg: a correct site fails
with status 2 (4 of 4; snap and 0.3.0: 0 of 4).

## Cause

context_checker_samples.cc, SampleBatch (57d33278): a sampled result is the k-th of its process, but each repetition is
the first of a fresh one, so the draw looks deterministic.

## Fix

Open.

## Cost

Unknown.
