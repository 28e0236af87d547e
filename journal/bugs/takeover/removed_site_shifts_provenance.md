# Removed site shifts provenance

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/removed_site_shifts_provenance.sh`.

## Symptom

A job has run at the sites a, b and c. The user removes b from the configuration and resumes. Then the user asks for the
provenance, and discards the results of site c with `retry --site c`.

Expected: the provenance names the site that computed each result and the retry replaces those of c, or the resume is
refused.

Observed: the results of b are exported as those of c, and those of c as of a site "2". The retry discards the results
of b, and keeps those of c.

## Cause

A batch stores only a site index. RunResults::GetSiteName in export/run_results.cc looks it up in the current
job/job.json, which each launch rewrites, and ListSiteResults in cli/steering/retry.cc uses that name.

## Fix

Sites keep their indices by name. A removed site stays in job.json without gateways or workers. Ranks still follow the
order of the file.

## Cost

Removed sites count towards the limit of 64.
