# Keeping workers busy while partials cross slow links

## Problem

With raw output of 20 times the links' capacity, workers must run the model for 90% of their time. `python3 -m benchmarks.studies grids` gave 65 to 68%.
Status samples of one run (seed 4, 124 s, 70.5%) showed where the rest went:

| Share of the cores' time | Cause |
|---|---|
| 17% | After the last member. A partial of 2.9 MB takes 13 s. One had started 8 s before the end, and the site's last waited for it, and then crossed too. |
| About 5% | The last long members, which started last |
| About 4% | The result window counted a partial in the backlog, and stopped a site for up to 10 s although its members' results have 135 bytes. |
| About 2% | 1,000 folds of one or two members. The store budget always holds members back, which counted as a nearly full store. |

The limit: a remote site's last partial must cross after its last member, and the link carries 0.8 compressed members a second where the site computes 5.3. So each
remote site idles for one partial's time, about 11 s. Even if the master's site computes meanwhile, a run of 88 s of work cannot exceed about 92%. The goal needs a longer run,
or a smaller partial.

## Changes

The machine had a load average of 70 to 150, and the build was at `-O1`. The members sleep, so the load matters little.

| Change | Effect by itself, from the samples |
|---|---|
| A transfer in the backlog lifts the window | Every site has 16 of 16 cores busy until its queue is empty. |
| No transfer starts within two of its durations before the forecast end; a site sends its last as soon as it holds no unit | After the last member: 17% to 10% |
| Folds are urgent only at a site whose queue is short | Batches of about 11 members, in place of 1 or 2 |
| Planes are coded as bit counts and raw bits, in place of bytes by significance | A partial has 2.4 MB in place of 2.9. Zstd had shared one Huffman table between noise and counts. |

Together: 78.3% for 88 s of work, and 90.7% with `--scale 3`, one run each. Of the remaining 9.3%, 3.3% is the last partial, and nearly all the rest the last long members.
With members ordered by their predicted durations, the short run has 81.2%, and 14.5% of it follows the last member.

Not built: pacing a partial's chunks, which would keep members' results from waiting behind them at one gateway. That wait raised a store from 10 to 35 MB of 143, and stopped nobody.
Also not built: ending the remote sites' members one transfer earlier than those of the master's site, which would gain up to a third of the last transfer.

## Few large grids

Raven and SFINCS had sent 220 MB of partials for 9 grids that take 39 MB in a table run. One option was to run such folds at the master's site. It must guess both compressed
sizes before the first fold, and needs workers there. Chosen: each tile of a partial holds its members' own values while they are smaller, up to 32 members. The fold measures both,
and later folds add listed members like any others. The same 9 grids, replayed with one summary of six statistics and four thresholds, now send 45 MB (67 MB before). A partial's bytes then
depend on the order of its folds, and only the maps do not.

## Omitting low values

| Option | Judgement |
|---|---|
| The master sends its k-th largest values to the sites | Somebody must compute them from the log, and they must cross. |
| Every partial omits what the site's earlier ones make irrelevant | A retry of an early member would discard all later partials of its site. |
| A partial depends on members, and not on partials | Two partials could each omit a tie because of the other, after a member has moved. |
| Only the last partial omits values, below the merge of the site's own earlier partials | Chosen. Only its size delays the run, and a retry costs at most one further partial. |

3,200 replayed grids with `largest = [2, 10]`, a mean and a maximum, on links of 4 Mb/s, with 100 s of work: 10.1 MB crossed after the last member before this work, and 4.6 and 5.7 MB in two runs now.
The runs took 140 s, and 113 and 115 s. That includes the other changes, and the bytes include the sums, which no floor reduces.

## Against release 0.4.0

`benchmarks/studies/replayed_grids.py` replays the central 400 x 400 cells of 9 SFINCS grids at two remote sites of 16 workers. The links have 1.3 Mb/s, so that 0.4.0 needs 11 times
their capacity. Each figure is three runs, and the maps equal NumPy's.

| Members | Work | 0.4.0 (`-O3`) with `summarize` | A study (`-O1`) | Ratio | The study's link bytes | Of those, after the last member |
|---|---|---|---|---|---|---|
| 140 | 4.4 s | 66.5-67.5 s | 22.9-24.1 s | 2.8 | 5.2 MB | 4.9 MB |
| 1,400 | 44 s | 495-496 s | 64.8-65.3 s | 7.6 | 11.3 MB | 5.1 MB |
| 14,000, one run | 438 s | | 469 s | | 53.5 MB | 5.2 MB |

A partial weighs as much as 21 members on the link, so 70 members a site cannot gain a factor of 5. The bytes before the last member are spare capacity: they delay nobody.

A wrong first attempt only scaled the 9 grids. The codec of 0.4.0 predicted each from the earlier ones, and sent 18 kB a member where real SFINCS grids take about 94 kB. Seven bits of noise
in each wet cell give 118 kB with the protocol's bytes.

## 200 million cells

A partial was one result: in a worker's memory, and at most 2 GiB. Folding by ranges of cells would have multiplied the ledger's entries. The fold now stores blobs of 64 MiB while it runs,
and its result has their references. The writer of the NetCDF file needs one member for its coordinates; the zeros that stand for its values are pages that are never written.

A study of 2 members of 200 million cells, with a mean: the folding worker had 112 MB of anonymous memory, and the master 51 MB, sampled every 0.3 s. The worker that read a member's
800 MB had 1,565 MB. A partial above 2 GiB has not been run, for lack of disk space; the simulation uses segments of 150 bytes and more.
