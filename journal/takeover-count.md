# A given-up site has no authority

## Problem

With two sites, `metacomm takeover` begins a second history while the first site may still commit alone. Only the log compared the count of
takeovers. Holders, gateways, agents, fences and summaries compared epochs, launches or unit ids, which both histories go on using. So the
given-up site could displace the valid master, complete its job, and overwrite its files.

## Options

| Option | Result |
|---|---|
| Give each takeover count a range of log epochs, so that every existing comparison is right | Rejected on reading. A starting master takes an epoch above each promise that it hears of, so a given-up one would enter the later range without the later log. Forbidding that blocks a site for good after a takeover that never commits. Stored logs also have takeovers with plain epochs. |
| Let a takeover begin a new launch | Rejected: a later launch stops the other site's agents, which should return as followers. |
| Let the first site end only with the second one's consent | Rejected: a job must end while its following site is down. |
| Send the count with each claim, and compare it first | Chosen. It is in the holders' reports and notices, the gateways' location of the master, the end of a launch, a supervisor's directive, and a summary's checksum. |

Fence epochs do have ranges: only a master grants one, and it goes above its own range only if every site follows it, or after `recover`.
The format of a token stays.

A starting master is not judged by its count, because it adopts the latest log before it serves.

## A wrong guess

Ranking masters did not fix `restarted_master_of_lost_site_stops_takeover`. The first site's command begins a new launch, which restarts the
other site's gateways. Their stored commit point reached the given-up master before any holder did.

## Cost

No time was measured. Executions with side effects that began before a takeover are rejected and run again. A given-up site that finishes alone
still reports status 0 there, since it cannot know; its next `run` adopts the takeover.
