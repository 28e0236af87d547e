# Other contents are another input

## Problem

Release 0.4.0 let a site read a data file with other contents, or a unit find a path that earlier units had missed, and then asked
a repeated unit whether that mattered. Six cases gave wrong results with status 0: the outdated file changed a binary output, a
noisy field or a word beside a number, or units had side effects and could not be repeated. Each fix for one of them refused a
correct site, since a site's settings leave the same evidence as its outdated levee height.

## Options

| Option | Outcome |
|---|---|
| Compare more units, or more strictly if only data differs | This was 0.4.0: 313 lines, and the six cases stayed open. No sample tells a diagnostic from a result. |
| Refuse any difference, unless it is declared | Chosen. `site_files` names files that may differ between sites, and `ignored_paths` those on which nothing depends. |
| Exclude only the differing site, and finish the job | Not built. The site's earlier results are right, so the job would end with status 0, at a fraction of its speed, and the user might never see the line to add. A refusal keeps every saved result. |

## Decisions

- **The master reads files that only another site uses.** Otherwise one outdated file among each member's own inputs passes. That
  runs on a thread, with the batch held, and an equal stamp saves the read on a shared file system.
- **Data at other paths.** Pairing directories by files with equal name and contents paired `storm_a/` with `storm_b/` through
  their equal headers. So the master looks for the longest end of the path in the directories that its own site reads. That cannot
  see a site that reads `/gpfs/x` while the master can also read it, but uses `/lustre/x`. The check's unit shows that: it must
  read no contents that the trusted sites have not read. This verdict may follow saved results, which are then disputed.
- **A failed `open` is a test.** `try: open("override")` is as common as `stat`, and the first design missed it.
- **The job's own markers.** An earlier fix was undone because it took a marker from another site for the user's. Writer marks are
  per site, are evicted, and lapse after `chmod`. Reports of created paths arrive only when their unit ends, which may be hours after another
  site has seen the path. So the tracer appends the path's key to a journal before the call. It has 256 files, so that a lookup
  reads 31 kB for each million paths. A job of one site keeps it beside its tables, and leaves nothing on the user's file system.
- **Old logs** have tested paths as listings, and no journal. They keep their check, and the first report of a path in the new
  form replaces it.

## Cost and limits

- An append for each path that a worker first writes, and a lookup for each that it first reads or tests.
- A file above 1 GiB is compared by size and time, so a copy without its time is refused. A job of several sites also hashes it, which stops the first
  unit of each site that reads it (bugs/agreement/large_file_with_equal_time_is_accepted.md).
- A `Pool` compares a file in each call only if a unit reads at most 16 files, since further unchanged ones are not reported again.
- A file that only another site has, under a name that the master lacks, is compared only if the check's unit reads it.
- NFS has no atomic append. A lost entry can only cause a refusal. Nothing here ran on NFS.
